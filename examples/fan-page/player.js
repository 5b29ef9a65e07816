// Plays one clip at a time, tells the fan what goes wrong, and retries whatever can succeed later.

/** @import { CatalogClip } from "./feed.js" */

/**
 * @typedef {{event: "accepted", url: string, version: number, rendition: "original" | "low", size_bytes: number}
 *   | {event: "readable" | "booking" | "completed", sources: Record<keyof typeof SOURCE_NAMES, number>}
 *   | {event: "failed" | "cancelled"}} StreamEvent
 * @typedef {{message: string, retryDelayS: number | null}} Failure
 * @typedef {{tappedAtMs: number, startupMs?: number, version: number, timeS: number, hasMediaError: boolean}} PlaybackState
 */

const SOURCE_NAMES = {
  cache: "this phone's cache",
  xor: "XORs of peers",
  plain: "peers, uncoded",
  origin: "the server",
};
const DEFAULT_RETRY_DELAY_S = 2;
const INTERRUPTION = { message: "The connection was lost.", retryDelayS: DEFAULT_RETRY_DELAY_S };
const UNSUPPORTED_FORMAT = { message: "This phone cannot play this clip.", retryDelayS: null };
/** @type {[delayMs: number, message: string][]} */
const STALL_MESSAGES = [
  [2000, "The network is slow. The clip will continue by itself."],
  [8000, "Nothing is arriving from the stadium's servers. The clip will continue when they answer."],
];

const video = /** @type {HTMLVideoElement} */ (document.querySelector("video"));
const [player, titleLine, statusLine, sourcesLine] = ["player", "title", "status", "sources"].map(
  (id) => /** @type {HTMLElement} */ (document.getElementById(id)),
);
// Aborting closes the stream's response, which ends the play.
let currentPlayback = new AbortController();

/**
 * @param {string} text
 * @param {boolean} isProblem
 * @returns {void}
 */
function showStatus(text, isProblem) {
  statusLine.textContent = text;
  statusLine.classList.toggle("problem", isProblem);
}

/**
 * Sends a request whose failure does not affect playback.
 * @param {string} url
 * @param {"POST" | "DELETE"} method
 * @returns {void}
 */
export function sendHint(url, method) {
  fetch(url, { method }).catch(() => {});
}

/**
 * @param {Response} response
 * @returns {AsyncGenerator<StreamEvent>}
 */
async function* readEvents(response) {
  const reader = /** @type {ReadableStream} */ (response.body).pipeThrough(new TextDecoderStream()).getReader();
  let pendingText = "";
  for (let chunk = await reader.read(); !chunk.done; chunk = await reader.read()) {
    const lines = (pendingText + chunk.value).split("\n");
    pendingText = lines.pop() ?? "";
    yield* lines.map((line) => JSON.parse(line));
  }
}

/**
 * @param {Response} response
 * @returns {Failure}
 */
function describeRefusal(response) {
  const retryDelayS = Number(response.headers.get("Retry-After") ?? DEFAULT_RETRY_DELAY_S);
  switch (response.headers.get("Xorcast-Refusal") ?? response.status) {
    case "unknown_clip":
      return { message: "This clip is no longer available.", retryDelayS: null };
    case "closed":
      return { message: "The match is over, and its clips have ended.", retryDelayS: null };
    case "unavailable":
      return { message: "The stadium's network does not answer.", retryDelayS };
    case 503:
      return { ...INTERRUPTION, retryDelayS };
    case 507:
      return { message: "This phone's storage is full. Free some space, and tap the clip again.", retryDelayS: null };
    case 403:
    case 502:
      return { message: "The app cannot load clips. Close it and open it again.", retryDelayS: null };
    default:
      return { message: "Many fans are watching right now.", retryDelayS };
  }
}

/**
 * Shows the startup time while the video plays, and a message while it has waited for long.
 * @param {() => string} describeStart
 * @param {AbortSignal} signal
 * @returns {void}
 */
function reportPlayback(describeStart, signal) {
  /** @type {number[]} */
  let timers = [];
  const clearTimers = () => timers.splice(0).forEach(clearTimeout);
  const startTimers = () => {
    if (timers.length === 0) {
      timers = STALL_MESSAGES.map(([delayMs, message]) => setTimeout(showStatus, delayMs, message, true));
    }
  };
  const showStart = () => {
    clearTimers();
    showStatus(describeStart(), false);
  };
  video.addEventListener("waiting", startTimers, { signal });
  video.addEventListener("canplay", () => video.paused && showStart(), { signal });
  // For HLS, Chromium fires "playing" before it can advance, so only an advancing time ends a wait.
  const isAdvancing = () => video.currentTime > 0 && video.readyState >= video.HAVE_FUTURE_DATA;
  video.addEventListener("timeupdate", () => timers.length > 0 && isAdvancing() && showStart(), { signal });
  signal.addEventListener("abort", clearTimers);
  startTimers();
}

/**
 * Tells the phone where the player is, and whether it runs. A long pause releases the play's capacity. If a resumption
 * or a jump is then refused, the video plays what has arrived, and the report is repeated.
 * @param {string} url
 * @param {AbortSignal} signal
 * @returns {void}
 */
function reportPlayerState(url, signal) {
  let [lastReport, retryTimer] = [Promise.resolve(), 0];
  const sendReport = async (/** @type {boolean} */ isJump) => {
    clearTimeout(retryTimer);
    const position = `position_s=${video.currentTime}`;
    const query = isJump ? position : video.paused ? "state=paused" : `state=playing&${position}`;
    const response = await fetch(`${url}?${query}`, { method: "POST", signal });
    if (!response.ok) {
      const { message, retryDelayS } = describeRefusal(response);
      showStatus(retryDelayS === null ? message : `${message} Trying again…`, true);
      retryTimer = retryDelayS === null ? 0 : setTimeout(queueReport, 1000 * retryDelayS, false);
    } else if (retryTimer !== 0) {
      retryTimer = 0;
      showStatus("", false);
    }
  };
  // Reports on separate connections could overtake each other.
  const queueReport = (/** @type {boolean} */ isJump) => {
    lastReport = lastReport.then(() => sendReport(isJump)).catch(() => {});
  };
  for (const type of ["play", "pause", "seeking"]) {
    video.addEventListener(type, () => queueReport(type === "seeking"), { signal });
  }
}

/**
 * The playlist of an MPEG-TS clip that version 0.3 published has all its key frames only after the download. A seek
 * therefore loads it again, once.
 * @param {Promise<void>} download
 * @param {AbortSignal} signal
 * @returns {Promise<void>}
 */
async function reloadPlaylistAfterSeek(download, signal) {
  await new Promise((resolve) => video.addEventListener("seeking", resolve, { signal }));
  await download;
  if (!signal.aborted) {
    const { currentTime, paused, playbackRate } = video;
    video.load();
    Object.assign(video, { currentTime, playbackRate });
    if (!paused) {
      video.play().catch(() => {});
    }
  }
}

/**
 * Opens one play, and shows it from `state.timeS` on. Resolves only at a failure.
 * @param {string} url
 * @param {PlaybackState} state
 * @param {AbortSignal} signal
 * @returns {Promise<Failure>}
 */
async function playStream(url, state, signal) {
  const response = await fetch(url, { signal });
  if (!response.ok) {
    return describeRefusal(response);
  }
  const { promise, resolve } = /** @type {PromiseWithResolvers<Failure>} */ (Promise.withResolvers());
  signal.addEventListener("abort", () => resolve(INTERRUPTION));
  // A lost connection can look like an unsupported format, so only a second error without playback is final.
  const handleMediaError = () => {
    const isFormatError = video.error?.code !== MediaError.MEDIA_ERR_NETWORK;
    resolve(isFormatError && state.hasMediaError ? UNSUPPORTED_FORMAT : { ...INTERRUPTION, retryDelayS: 0.5 });
    state.hasMediaError = isFormatError;
  };
  video.addEventListener("error", handleMediaError, { signal });
  const handleEvents = async () => {
    let sizeBytes = 0;
    const download = /** @type {PromiseWithResolvers<void>} */ (Promise.withResolvers());
    /** @type {(byteCount: number) => string} */
    const formatShare = (byteCount) => `${Math.round((100 * byteCount) / sizeBytes)}%`;
    for await (const event of readEvents(response)) {
      if (event.event === "accepted") {
        sizeBytes = event.size_bytes;
        reportPlayback(() => {
          state.startupMs ??= Math.max(0, Math.round(performance.now() - state.tappedAtMs - 1000 * video.currentTime));
          return `Started in ${state.startupMs} ms, ${event.rendition} quality`;
        }, signal);
        // The gateway takes over the pin when the page has more streams than connections for them.
        signal.addEventListener("abort", () => sendHint(event.url, "DELETE"));
        reportPlayerState(event.url, signal);
        // A browser plays MPEG-TS only through a playlist.
        video.src = event.url.replace(/clip\.ts$/, "xorcast.m3u8");
        if (event.url.endsWith("clip.ts")) {
          reloadPlaylistAfterSeek(download.promise, signal);
        }
        video.currentTime = state.version === event.version ? state.timeS : 0;
        state.version = event.version;
        // Unlike autoplay, this does not wait for a full buffer. Failures also fire the error event.
        video.play().catch(() => {});
      } else if ("sources" in event) {
        if (event.event === "completed") {
          download.resolve();
        }
        const sources = Object.entries(event.sources).filter(([, byteCount]) => byteCount > 0);
        sourcesLine.textContent = sources
          .map(([name, byteCount]) => `${formatShare(byteCount)} from ${SOURCE_NAMES[/** @type {"xor"} */ (name)]}`)
          .join(" · ");
      } else {
        resolve(INTERRUPTION);
      }
    }
  };
  handleEvents().catch(() => resolve(INTERRUPTION));
  return promise;
}

/**
 * Plays `clip` in place of the current one.
 * @param {string} gatewayUrl
 * @param {CatalogClip} clip
 * @returns {Promise<void>}
 */
export async function playClip(gatewayUrl, clip) {
  currentPlayback.abort();
  currentPlayback = new AbortController();
  const { signal } = currentPlayback;
  const url = `${gatewayUrl}/plays/${encodeURIComponent(clip.clip_id)}?allows_low_rendition=true`;
  const state = { tappedAtMs: performance.now(), version: 0, timeS: 0, hasMediaError: false };
  player.hidden = false;
  titleLine.textContent = clip.title ?? clip.clip_id;
  video.poster = clip.poster_url ?? "";
  showStatus("Loading…", false);
  clearVideo();
  while (!signal.aborted) {
    const attempt = new AbortController();
    const attemptSignal = AbortSignal.any([signal, attempt.signal]);
    const { message, retryDelayS } = await playStream(url, state, attemptSignal).catch(() => INTERRUPTION);
    if (signal.aborted) {
      return;
    }
    if (video.currentTime > state.timeS) {
      Object.assign(state, { timeS: video.currentTime, hasMediaError: false });
    }
    attempt.abort();
    clearVideo();
    if (retryDelayS === null) {
      return showStatus(message, true);
    }
    showStatus(`${message} Trying again…`, true);
    await new Promise((resolve) => setTimeout(resolve, 1000 * retryDelayS));
  }
}

/**
 * Ends the current play, and shows `message` in its place.
 * @param {string} message
 * @returns {void}
 */
export function stopClip(message) {
  currentPlayback.abort();
  video.removeAttribute("poster");
  clearVideo();
  showStatus(message, true);
}

/** @returns {void} */
function clearVideo() {
  video.removeAttribute("src");
  video.load();
  sourcesLine.textContent = "";
}
