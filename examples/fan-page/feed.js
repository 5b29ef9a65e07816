// A video feed on a phone's gateway. The app allows this page's origin, and opens it with #gateway=GATEWAY_URL.

/**
 * @typedef {object} CatalogClip
 * @property {string} clip_id
 * @property {string | null} title
 * @property {number | null} duration_s
 * @property {number} size_bytes
 * @property {string} media_type
 * @property {string | null} poster_url
 */

/**
 * @typedef {{event: "accepted", url: string, rendition: "original" | "low", size_bytes: number}
 *   | {event: "readable", stream_bytes: number}
 *   | {event: "completed", sources: Record<keyof typeof SOURCE_NAMES, number>}
 *   | {event: "failed", message: string}} StreamEvent
 */

const SOURCE_NAMES = {
  cache: "this phone's cache",
  xor: "XORs of peers",
  plain: "peers, uncoded",
  origin: "the server",
};
const PLAYABLE_TYPES = ["video/mp4", "video/quicktime", "video/webm", "video/matroska"];

const gatewayUrl = new URLSearchParams(location.hash.slice(1)).get("gateway");
const video = /** @type {HTMLVideoElement} */ (document.querySelector("video"));
const [feed, statusLine, sourcesLine] = ["feed", "status", "sources"].map(
  (id) => /** @type {HTMLElement} */ (document.getElementById(id)),
);
// Aborting a stream releases its version, and cancels its download.
let currentStream = new AbortController();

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
 * @param {number} share
 * @returns {string}
 */
function formatPercent(share) {
  return `${Math.round(100 * share)}%`;
}

/**
 * @param {CatalogClip} clip
 * @param {AbortSignal} signal
 * @returns {Promise<void>}
 */
async function playClip(clip, signal) {
  const [tappedAt, title] = [performance.now(), clip.title ?? clip.clip_id];
  video.removeAttribute("src");
  video.load();
  statusLine.textContent = `${title}: requested`;
  sourcesLine.textContent = "";
  const url = `${gatewayUrl}/streams/${encodeURIComponent(clip.clip_id)}?allows_low_rendition=true`;
  const response = await fetch(url, { signal });
  if (!response.ok) {
    const retryAfter = response.headers.get("Retry-After");
    throw new Error(`${(await response.text()).trim()}${retryAfter ? `; try again in ${retryAfter} s` : ""}`);
  }
  let sizeBytes = 0;
  for await (const event of readEvents(response)) {
    if (event.event === "accepted") {
      sizeBytes = event.size_bytes;
      const showStartupTime = () => {
        const startupMs = Math.round(performance.now() - tappedAt);
        statusLine.textContent = `${title}: started in ${startupMs} ms, ${event.rendition} rendition`;
      };
      video.addEventListener("playing", showStartupTime, { once: true, signal });
      video.src = event.url;
      video.autoplay = true;
    } else if (event.event === "readable") {
      sourcesLine.textContent = `${formatPercent(event.stream_bytes / sizeBytes)} verified`;
    } else if (event.event === "completed") {
      const parts = Object.entries(event.sources).map(([source, byteCount]) => {
        return `${formatPercent(byteCount / sizeBytes)} from ${SOURCE_NAMES[/** @type {"xor"} */ (source)]}`;
      });
      sourcesLine.textContent = parts.join(" · ");
    } else {
      throw new Error(event.message);
    }
  }
}

/**
 * @param {CatalogClip} clip
 * @returns {HTMLButtonElement}
 */
function createCard(clip) {
  const card = document.createElement("button");
  const poster = clip.poster_url
    ? Object.assign(new Image(), { loading: "lazy", alt: "", src: clip.poster_url })
    : Object.assign(document.createElement("span"), { className: "placeholder" });
  const details = document.createElement("small");
  const duration = clip.duration_s ? `${Math.round(clip.duration_s)} s · ` : "";
  details.textContent = `${duration}${(clip.size_bytes / 1e6).toFixed(1)} MB`;
  card.dataset.clipId = clip.clip_id;
  card.append(poster, clip.title ?? clip.clip_id, details);
  card.addEventListener("click", () => {
    currentStream.abort();
    currentStream = new AbortController();
    playClip(clip, currentStream.signal).catch(showError);
  });
  return card;
}

/** @returns {Promise<void>} */
async function renderFeed() {
  /** @type {{clips: CatalogClip[]}} */
  const { clips } = await (await fetch(`${gatewayUrl}/catalog`)).json();
  feed.replaceChildren(...clips.filter((clip) => PLAYABLE_TYPES.includes(clip.media_type)).map(createCard));
}

/**
 * @param {Error} error
 * @returns {void}
 */
function showError(error) {
  if (error.name !== "AbortError") {
    statusLine.textContent = error.message;
  }
}

video.addEventListener("error", () => showError(new Error(`cannot play the clip: ${video.error?.message}`)));
if (gatewayUrl) {
  // Renders run one at a time, and the events that arrive during one share the next.
  let [lastRender, isRenderQueued] = [Promise.resolve(), false];
  const queueRender = () => {
    if (!isRenderQueued) {
      isRenderQueued = true;
      lastRender = lastRender.then(() => {
        isRenderQueued = false;
        return renderFeed().catch(showError);
      });
    }
  };
  const catalogEvents = new EventSource(`${gatewayUrl}/catalog/events`);
  for (const name of ["open", "error", "message"]) {
    catalogEvents.addEventListener(name, queueRender);
  }
} else {
  showError(new Error("the page's URL has no gateway; expected #gateway=GATEWAY_URL"));
}
