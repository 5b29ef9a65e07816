// The sharing switch, the uploaded amount, and the notice of a closed venue.

/**
 * @typedef {object} PhoneStatus
 * @property {boolean} has_consent
 * @property {boolean} is_sharing
 * @property {number} uploaded_bytes
 * @property {boolean} can_change_consent
 * @property {boolean} is_venue_closed
 */

const POLL_INTERVAL_MS = 1000;
const FETCH_TIMEOUT_MS = 10000;

const sharingSwitch = /** @type {HTMLInputElement} */ (document.getElementById("sharing-switch"));
const [sharingBar, sharingLine, closedNotice] = ["sharing", "sharing-status", "closed"].map(
  (id) => /** @type {HTMLElement} */ (document.getElementById(id)),
);
/** Requests run one at a time, so that an earlier answer never overwrites a later choice. */
let lastRequest = Promise.resolve();
let openChangeCount = 0;
let hasChangeFailed = false;

/**
 * @param {number} byteCount
 * @returns {string}
 */
function formatBytes(byteCount) {
  const [unit, unitBytes] = byteCount >= 1e9 ? ["GB", 1e9] : byteCount >= 1e6 ? ["MB", 1e6] : ["kB", 1e3];
  return `${(byteCount / unitBytes).toLocaleString("en", { maximumFractionDigits: 1 })} ${unit}`;
}

/**
 * @param {PhoneStatus} status
 * @returns {void}
 */
function showStatus(status) {
  closedNotice.hidden = !status.is_venue_closed;
  sharingBar.hidden = false;
  sharingSwitch.disabled = !status.can_change_consent;
  if (openChangeCount === 0) {
    sharingSwitch.checked = status.has_consent;
    const state = status.is_sharing ? "On" : status.has_consent ? "On, paused for now" : "Off";
    const summary = `${state} · ${formatBytes(status.uploaded_bytes)} uploaded`;
    sharingLine.textContent = hasChangeFailed ? `Your choice was not saved. Try again. ${summary}` : summary;
    sharingLine.classList.toggle("problem", hasChangeFailed);
  }
}

/**
 * @param {string} url
 * @param {"GET" | "POST"} method
 * @returns {Promise<PhoneStatus | null>} `null` after a failure.
 */
async function fetchStatus(url, method) {
  try {
    const response = await fetch(url, { method, cache: "no-store", signal: AbortSignal.timeout(FETCH_TIMEOUT_MS) });
    return response.ok ? await response.json() : null;
  } catch {
    return null;
  }
}

/**
 * @param {string} gatewayUrl
 * @returns {void}
 */
function pollStatus(gatewayUrl) {
  lastRequest = lastRequest.then(async () => {
    const status = document.hidden ? null : await fetchStatus(`${gatewayUrl}/status`, "GET");
    if (status) {
      showStatus(status);
    }
    setTimeout(pollStatus, POLL_INTERVAL_MS, gatewayUrl);
  });
}

/**
 * @param {string} gatewayUrl
 * @param {boolean} hasConsent
 * @returns {void}
 */
function changeConsent(gatewayUrl, hasConsent) {
  openChangeCount++;
  sharingLine.textContent = "Saving…";
  lastRequest = lastRequest.then(async () => {
    const status = await fetchStatus(`${gatewayUrl}/consent?has_consent=${hasConsent}`, "POST");
    openChangeCount--;
    hasChangeFailed = !status;
    if (status) {
      showStatus(status);
    } else {
      sharingSwitch.checked = !hasConsent;
      sharingLine.textContent = "Your choice was not saved. Try again.";
      sharingLine.classList.add("problem");
    }
  });
}

/**
 * @param {string} gatewayUrl
 * @returns {void}
 */
export function followStatus(gatewayUrl) {
  sharingSwitch.addEventListener("change", () => changeConsent(gatewayUrl, sharingSwitch.checked));
  pollStatus(gatewayUrl);
}
