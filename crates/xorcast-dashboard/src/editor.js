// Publishes, retitles and takes down clips, and changes the phase. Each request carries the reader's token in a header,
// which no other site can make a browser send. Text from the server enters the page only as `textContent`.

/**
 * @typedef {object} Clip
 * @property {string} clip_id
 * @property {string | null} title
 * @property {number} version
 * @property {number} size_bytes
 * @property {number | null} duration_s
 * @property {boolean} is_embargoed
 * @property {string | null} available_from
 * @property {string | null} expires_at
 * @typedef {{phase: string, can_change_phase: boolean, clips: Clip[]}} State
 * @typedef {{text: string, warnings: string[]}} Outcome
 */

const API_URL = `${location.origin}${location.pathname}/api`;
const TOKEN_KEY = `token ${location.pathname}`;
const MAX_ROW_COUNT = 50;
const RELOAD_INTERVAL_MS = 10000;
/** @type {Record<string, string>} The query parameter that overrides the refusal with each error code. */
const OVERRIDES = { shorter_replacement: "allow_shorter", type_change: "allow_type_change" };

const getElement = (/** @type {string} */ id) => /** @type {HTMLElement} */ (document.getElementById(id));
const [tokenInput, filterInput, fileInput, idInput, answerInput] = ["token", "filter", "file", "clip-id", "answer"].map(
  (id) => /** @type {HTMLInputElement} */ (getElement(id)),
);
const publicationForm = /** @type {HTMLFormElement} */ (getElement("publication"));
const progressBar = /** @type {HTMLProgressElement} */ (getElement("upload-progress"));
const dialog = /** @type {HTMLDialogElement} */ (document.querySelector("dialog"));
const phaseButtons = [...getElement("phases").querySelectorAll("button")];

/** @type {State | null} */
let state = null;
let stateRequestCount = 0;
/** @type {number | undefined} The cluster's write revision at the last load of the state. */
let loadedRevision;
/** The ID that the last file name has suggested. A later file replaces it, but not an ID that the reader has typed. */
let suggestedId = "";

class RequestError extends Error {
  /**
   * @param {string} message
   * @param {number} status 0 without a response.
   * @param {string} code
   */
  constructor(message, status, code) {
    super(message);
    this.status = status;
    this.code = code;
  }
}

/**
 * Uses `XMLHttpRequest`, because `fetch` reports no upload progress.
 * @param {string} method
 * @param {string} path
 * @param {unknown} [body] A file, or a value to send as JSON.
 * @param {number} [baseRevision] From before the reader's decision. However long the request is delayed, it then
 *   overrides no later write.
 * @returns {Promise<any>}
 */
function sendRequest(method, path, body, baseRevision = loadedRevision) {
  return new Promise((resolve, reject) => {
    const request = new XMLHttpRequest();
    request.open(method, `${API_URL}/${path}`);
    request.responseType = "json";
    request.setRequestHeader("Authorization", `Bearer ${sessionStorage.getItem(TOKEN_KEY)}`);
    if (method !== "GET") {
      // A browser repeats a request by itself when a reused connection breaks.
      request.setRequestHeader("Idempotency-Key", crypto.getRandomValues(new Uint32Array(4)).join("-"));
      if (baseRevision !== undefined) request.setRequestHeader("Xorcast-Base-Revision", String(baseRevision));
    }
    request.onloadend = () => {
      const { status, response } = request;
      if (status === 200) return resolve(response);
      const cause = status ? `status ${status}` : "the dashboard's server does not answer";
      reject(new RequestError((response && response.error) || cause, status, (response && response.code) || ""));
    };
    if (body instanceof File) {
      request.upload.onprogress = ({ loaded, total }) =>
        loaded < total ? (progressBar.value = loaded / total) : progressBar.removeAttribute("value");
      request.send(body);
    } else {
      request.setRequestHeader("Content-Type", "application/json");
      request.send(JSON.stringify(body));
    }
  });
}

/**
 * @param {"good" | "warning" | "critical" | "pending"} kind
 * @param {string} summary
 * @param {string[]} details
 * @returns {void}
 */
function showNotice(kind, summary, details) {
  const createLine = (/** @type {string} */ name, /** @type {string} */ textContent) =>
    Object.assign(document.createElement(name), { textContent });
  const notice = Object.assign(getElement("notice"), { className: `alert ${kind}`, hidden: false });
  notice.replaceChildren(createLine("strong", summary), ...details.map((text) => createLine("small", text)));
}

/**
 * @param {string} summary
 * @param {unknown} error
 * @param {boolean} isWrite
 * @returns {void}
 */
function showError(summary, error, isWrite) {
  const status = error instanceof RequestError ? error.status : 400;
  const isUncertain = isWrite && (status === 0 || status >= 500);
  const advice = isUncertain ? ["The change may have taken effect. Reload the list, and repeat it if it has not."] : [];
  showNotice("critical", summary, [error instanceof Error ? error.message : String(error), ...advice]);
  if (status === 401) signOut();
}

/**
 * Resolves to whether the reader confirms. With `answer`, the dialog has a text field, which starts with that text.
 * @param {string} question
 * @param {string} consequence
 * @param {string} action
 * @param {string} [answer]
 * @returns {Promise<boolean>}
 */
function askReader(question, consequence, action, answer) {
  if (dialog.open) return Promise.resolve(false);
  getElement("question").textContent = question;
  getElement("consequence").textContent = consequence;
  getElement("confirm").textContent = action;
  Object.assign(answerInput, { hidden: answer === undefined, value: answer || "" });
  dialog.returnValue = "";
  dialog.showModal();
  refreshState();
  if (answer === undefined) getElement("cancel").focus();
  else answerInput.select();
  return new Promise((resolve) => dialog.addEventListener("close", () => resolve(dialog.returnValue === "yes"), { once: true }));
}

/**
 * Shows the result of `change`, which returns `null` if the reader has cancelled it, and loads the state again.
 * @param {string} description Completes "Cannot ...".
 * @param {() => Promise<Outcome | null>} change
 * @returns {Promise<void>}
 */
async function runChange(description, change) {
  showNotice("pending", `Waiting to ${description}…`, []);
  try {
    const outcome = await change();
    if (outcome) showNotice(outcome.warnings.length ? "warning" : "good", outcome.text, outcome.warnings);
    else getElement("notice").hidden = true;
  } catch (error) {
    showError(`Cannot ${description}`, error, true);
  }
  // The change's own result matters more than a failure of this read.
  if (state) await loadState().catch(() => {});
}

/** @returns {Promise<void>} */
async function loadState() {
  const requestNumber = ++stateRequestCount;
  const { write_revision: revision, ...loadedState } = await sendRequest("GET", "state");
  if (requestNumber === stateRequestCount) loadedRevision = revision;
  // An unchanged list keeps its elements, and with them the focus.
  if (requestNumber !== stateRequestCount || JSON.stringify(loadedState) === JSON.stringify(state)) return;
  state = loadedState;
  renderState();
}

/**
 * A failure shows at the reader's next action.
 * @returns {void}
 */
function refreshState() {
  if (state) loadState().catch(() => {});
}

/** @returns {Promise<void>} */
async function reloadState() {
  try {
    await loadState();
    getElement("notice").hidden = true;
  } catch (error) {
    showError(state ? "Cannot load the clips" : "Cannot sign in", error, false);
    if (error instanceof RequestError && error.status === 403) signOut();
  }
}

/** @returns {void} */
function signOut() {
  sessionStorage.removeItem(TOKEN_KEY);
  stateRequestCount++;
  state = null;
  renderState();
}

/** @returns {void} */
function renderState() {
  getElement("sign-in").hidden = state !== null;
  getElement("workspace").hidden = state === null;
  if (!state) return getElement("clips").replaceChildren();
  for (const button of phaseButtons) {
    button.setAttribute("aria-pressed", String(button.value === state.phase));
    button.disabled = !state.can_change_phase;
  }
  getElement("phase-note").hidden = state.can_change_phase;
  const normalizeText = (/** @type {string} */ text) => text.normalize().toLowerCase();
  const filter = normalizeText(filterInput.value.trim());
  const clips = state.clips.filter((clip) => normalizeText(`${clip.title || ""}\n${clip.clip_id}`).includes(filter));
  getElement("clips").replaceChildren(...clips.slice(0, MAX_ROW_COUNT).map(createClipRow));
  const shownCount = Math.min(clips.length, MAX_ROW_COUNT);
  const count = `${shownCount} of ${state.clips.length.toLocaleString("en")} clips`;
  getElement("clip-count").textContent = state.clips.length ? count : "The catalog is empty.";
}

/**
 * @param {Clip} clip
 * @returns {string}
 */
function quoteName(clip) {
  return `“${clip.title || clip.clip_id}”`;
}

/**
 * @param {string} time In RFC 3339.
 * @returns {string}
 */
function formatTime(time) {
  return new Date(time).toLocaleString(undefined, { dateStyle: "medium", timeStyle: "short" });
}

/**
 * @param {Clip} clip
 * @returns {DocumentFragment}
 */
function createClipRow(clip) {
  const row = document.importNode(/** @type {HTMLTemplateElement} */ (getElement("clip-template")).content, true);
  const findPart = (/** @type {string} */ selector) => /** @type {HTMLElement} */ (row.querySelector(selector));
  const seconds = Math.round(clip.duration_s || 0);
  const facts = [
    clip.title && clip.clip_id,
    `version\u00a0${clip.version}`,
    clip.duration_s && `${Math.floor(seconds / 60)}:${String(seconds % 60).padStart(2, "0")}`,
    `${(clip.size_bytes / 1e6).toLocaleString("en", { maximumSignificantDigits: 3 })}\u00a0MB`,
    clip.is_embargoed && `embargoed until ${formatTime(clip.available_from || "")}`,
    clip.expires_at && `expires ${formatTime(clip.expires_at)}`,
  ];
  findPart(".clip-title").textContent = clip.title || clip.clip_id;
  findPart(".clip-facts").textContent = facts.filter(Boolean).join(" · ");
  findPart(".retitle").addEventListener("click", () => retitleClip(clip));
  findPart(".take-down").addEventListener("click", () => takeDownClip(clip));
  return row;
}

/**
 * @param {Clip} clip
 * @returns {Promise<void>}
 */
async function retitleClip(clip) {
  if (!(await askReader(`Retitle ${quoteName(clip)}`, "Without a title, fans see the ID.", "Save", clip.title || ""))) return;
  const update = { clip_id: clip.clip_id, version: clip.version, title: answerInput.value.trim() };
  await runChange(`retitle ${quoteName(clip)}`, async () => ({
    warnings: await sendRequest("PUT", "title", update),
    text: `Retitled ${quoteName(clip)} to ${quoteName({ ...clip, title: update.title })}`,
  }));
}

/**
 * @param {Clip} clip
 * @returns {Promise<void>}
 */
async function takeDownClip(clip) {
  const consequence = "It leaves every fan's feed, and phones delete it. To bring it back, publish its file again.";
  if (!(await askReader(`Take down ${quoteName(clip)}?`, consequence, "Take down"))) return;
  await runChange(`take down ${quoteName(clip)}`, async () => ({
    warnings: await sendRequest("POST", "takedown", clip.clip_id),
    text: `Took down ${quoteName(clip)}`,
  }));
}

/**
 * @param {HTMLButtonElement} button
 * @returns {Promise<void>}
 */
async function changePhase(button) {
  const [phase, effect] = [button.value, /** @type {HTMLElement} */ (button.lastElementChild).innerText];
  if (!(await askReader(`Change the phase to ${phase}?`, effect, "Change the phase"))) return;
  await runChange(`change the phase to ${phase}`, async () => ({
    warnings: await sendRequest("PUT", "phase", phase),
    text: `The phase is ${phase}`,
  }));
}

/** @returns {URLSearchParams} */
function buildPublicationQuery() {
  const query = new URLSearchParams();
  for (const input of publicationForm.querySelectorAll("input")) {
    const value = input.value.trim();
    if (!input.name || !value || (input.type === "checkbox" && !input.checked)) continue;
    query.set(input.name, input.type === "datetime-local" ? new Date(value).toISOString() : value);
  }
  return query;
}

/**
 * An origin knows the file only as the request's body, and names the options as query parameters.
 * @param {string} message
 * @param {File} file
 * @returns {string}
 */
function translateMessage(message, file) {
  return message
    .replace(/(?<!")\bbody\.\w+/g, () => file.name)
    .replace(/allow_single_copy=true/, "“Accept a single copy” under More options")
    .replace(/(pass )?allow_(shorter|type_change)=true/, "confirm the replacement");
}

/**
 * @param {string} clipId
 * @param {File} file
 * @returns {Promise<Outcome | null>}
 */
async function publishFile(clipId, file) {
  const query = buildPublicationQuery();
  let baseRevision = loadedRevision;
  /** @type {Clip | null} */
  const current = await sendRequest("POST", "upload-check", { clip_id: clipId, title: query.get("title"), size_bytes: file.size });
  const consequence = `The ID “${clipId}” is in use. Fans get the new video in its place.`;
  if (current && !(await askReader(`Replace ${quoteName(current)}?`, consequence, "Replace"))) return null;
  if (current) baseRevision = loadedRevision;
  for (;;) {
    try {
      const path = `publications/${encodeURIComponent(clipId)}?${query}`;
      const { clip, warnings } = await sendRequest("PUT", path, file, baseRevision);
      publicationForm.reset();
      const text = `Published ${quoteName(clip)} as version ${clip.version}`;
      return { text, warnings: warnings.map((/** @type {string} */ warning) => translateMessage(warning, file)) };
    } catch (error) {
      if (!(error instanceof RequestError)) throw error;
      error.message = translateMessage(error.message, file);
      if (!OVERRIDES[error.code] || query.has(OVERRIDES[error.code])) throw error;
      if (!(await askReader("Replace it anyway?", error.message, "Replace"))) throw error;
      query.set(OVERRIDES[error.code], "true");
    }
  }
}

publicationForm.addEventListener("submit", async (event) => {
  event.preventDefault();
  const file = fileInput.files && fileInput.files[0];
  if (!file || publicationForm.inert) return;
  [publicationForm.inert, progressBar.hidden, progressBar.value] = [true, false, 0];
  const endUpload = () => ([publicationForm.inert, progressBar.hidden] = [false, true]);
  await runChange(`publish “${file.name}”`, () => publishFile(idInput.value.trim(), file).finally(endUpload));
});
fileInput.addEventListener("change", () => {
  refreshState();
  const file = fileInput.files && fileInput.files[0];
  if (file && ["", suggestedId].includes(idInput.value)) idInput.value = suggestedId = file.name.replace(/(.)\.[^.]*$/, "$1");
});
getElement("sign-in").addEventListener("submit", (event) => {
  event.preventDefault();
  const token = tokenInput.value.trim();
  if (!/^[!-~]+$/.test(token)) return showNotice("critical", "Cannot sign in", ["the token is malformed"]);
  sessionStorage.setItem(TOKEN_KEY, token);
  tokenInput.value = "";
  reloadState();
});
phaseButtons.forEach((button) => button.addEventListener("click", () => changePhase(button)));
filterInput.addEventListener("input", renderState);
getElement("reload").addEventListener("click", reloadState);
getElement("sign-out").addEventListener("click", signOut);
getElement("notice").addEventListener("click", () => String(getSelection()) || (getElement("notice").hidden = true));
addEventListener("beforeunload", (event) => publicationForm.inert && event.preventDefault());
// Other editors change the clips and the phase too.
setInterval(() => document.hidden || refreshState(), RELOAD_INTERVAL_MS);
if (sessionStorage.getItem(TOKEN_KEY)) reloadState();

export {};
