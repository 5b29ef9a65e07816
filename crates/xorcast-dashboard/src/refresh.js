// Replaces the page's content at intervals. It keeps the open details, the focus and the scroll positions, and marks
// the figures as stale when no update arrives.

const REFRESH_INTERVAL_MS = 2000;
const STALE_AGE_MS = 6000;
const FETCH_TIMEOUT_MS = 15000;
/** The session's storage has this key for each open `details`, so that a reload keeps them too. */
const OPEN_KEY_PREFIX = "open ";

let updatedAt = new Date();
/** The latest response has alerts that explain why it has no figures. */
let hasCause = false;
let isPointerDown = false;

/** @returns {void} */
function showAge() {
  const ageMs = Date.now() - updatedAt.getTime();
  const isStale = ageMs > STALE_AGE_MS;
  setText("updated", `updated ${updatedAt.toLocaleTimeString()}, ${Math.round(ageMs / 1000)} s ago`);
  setText("stale-time", updatedAt.toLocaleTimeString());
  document.body.classList.toggle("stale", isStale);
  document.querySelectorAll("#stale").forEach((banner) => banner.toggleAttribute("hidden", !isStale));
  document.querySelectorAll("#stale-cause").forEach((cause) => cause.toggleAttribute("hidden", hasCause));
}

/**
 * Leaves equal text untouched, because a screen reader announces each change of an alert.
 * @param {string} id
 * @param {string} text
 * @returns {void}
 */
function setText(id, text) {
  const element = document.getElementById(id);
  if (element && element.textContent !== text) element.textContent = text;
}

/** @returns {void} */
function restoreDetails() {
  for (const details of document.querySelectorAll("details")) {
    details.open = sessionStorage.getItem(OPEN_KEY_PREFIX + details.id) !== null;
  }
}

/** @returns {void} */
function saveDetails() {
  for (const { id, open } of document.querySelectorAll("details")) {
    if (open) sessionStorage.setItem(OPEN_KEY_PREFIX + id, "");
    else sessionStorage.removeItem(OPEN_KEY_PREFIX + id);
  }
}

/**
 * @param {Element} content
 * @returns {void}
 */
function replaceContent(content) {
  const focusedId = document.activeElement ? document.activeElement.id : "";
  const positions = [...document.querySelectorAll(".scroll")].map(({ id, scrollTop }) => ({ id, scrollTop }));
  saveDetails();
  document.querySelectorAll("main").forEach((main) => main.replaceWith(content));
  restoreDetails();
  for (const { id, scrollTop } of positions) {
    const element = document.getElementById(id);
    if (element) element.scrollTop = scrollTop;
  }
  const focused = focusedId && document.getElementById(focusedId);
  if (focused) focused.focus({ preventScroll: true });
}

/** @returns {Promise<void>} */
async function refreshPage() {
  const controller = new AbortController();
  setTimeout(() => controller.abort(), FETCH_TIMEOUT_MS);
  try {
    const response = await fetch(location.origin + location.pathname, { cache: "no-store", signal: controller.signal });
    const page = new DOMParser().parseFromString(await response.text(), "text/html");
    const [content, alerts] = [page.querySelector("main"), page.getElementById("alerts")];
    hasCause = !response.ok && alerts !== null;
    if (hasCause && alerts) {
      document.querySelectorAll("#alerts").forEach((element) => element.replaceWith(alerts));
    } else if (content && !isPointerDown) {
      replaceContent(content);
      [document.title, updatedAt] = [page.title, new Date()];
    }
  } catch (error) {
    hasCause = false;
  }
  showAge();
  setTimeout(refreshPage, REFRESH_INTERVAL_MS);
}

// A click is lost if its target is replaced between the press and the release.
for (const type of ["pointerdown", "pointerup", "pointercancel", "contextmenu"]) {
  addEventListener(type, () => (isPointerDown = type === "pointerdown"));
}
addEventListener("click", ({ target }) => {
  const link = target instanceof Element && target.closest("a[href^='#']");
  const details = link && document.querySelector(`details${link.getAttribute("href")}`);
  if (details) details.setAttribute("open", "");
});
addEventListener("pagehide", saveDetails);
restoreDetails();
showAge();
setInterval(showAge, 1000);
setTimeout(refreshPage, REFRESH_INTERVAL_MS);

export {};
