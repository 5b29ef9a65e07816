// Updates the page in place at intervals, and marks the figures as stale when no update arrives. Nodes that stay in the
// page keep their identity, and so their focus, selection, scroll position and open details.

const REFRESH_INTERVAL_MS = 2000;
const STALE_AGE_MS = 6000;
const FETCH_TIMEOUT_MS = 15000;
/** The session's storage has this key for each open `details`, so that a reload keeps them too. */
const OPEN_KEY_PREFIX = "open ";
const OPEN_ROW_SELECTOR = "tbody[id]:has(details[open])";

let updatedAt = new Date();
/** When the oldest request that has no answer was sent; `Infinity` if there is none. */
let unansweredSinceMs = Infinity;

/** @returns {void} */
function showAge() {
  const ageMs = Date.now() - updatedAt.getTime();
  const isStale = ageMs > STALE_AGE_MS;
  const isUnanswered = Date.now() - unansweredSinceMs > REFRESH_INTERVAL_MS;
  setText("updated", `updated ${updatedAt.toLocaleTimeString()}, ${Math.round(ageMs / 1000)} s ago`);
  setText("stale-time", updatedAt.toLocaleTimeString());
  document.body.classList.toggle("stale", isStale);
  document.querySelectorAll("#stale").forEach((banner) => banner.toggleAttribute("hidden", !isStale));
  document.querySelectorAll("#stale-cause").forEach((cause) => cause.toggleAttribute("hidden", !isUnanswered));
}

/**
 * @param {string} id
 * @param {string} text
 * @returns {void}
 */
function setText(id, text) {
  const element = document.getElementById(id);
  if (element && element.firstChild instanceof Text) updateText(element.firstChild, text);
}

/**
 * Replaces only the part that differs, which keeps a selection of the rest.
 * @param {Text} node
 * @param {string} text
 * @returns {void}
 */
function updateText(node, text) {
  const { data } = node;
  if (data === text) return;
  let [start, endCount] = [0, 0];
  const maxCount = Math.min(data.length, text.length);
  while (start < maxCount && data[start] === text[start]) start++;
  while (start + endCount < maxCount && data.at(-1 - endCount) === text.at(-1 - endCount)) endCount++;
  node.replaceData(start, data.length - endCount - start, text.slice(start, text.length - endCount));
}

/**
 * @param {Node} node
 * @param {Node} source
 * @returns {void}
 */
function updateNode(node, source) {
  if (node instanceof Text && source instanceof Text) updateText(node, source.data);
  if (!(node instanceof Element && source instanceof Element) || node.isEqualNode(source)) return;
  for (const name of new Set([...node.getAttributeNames(), ...source.getAttributeNames()])) {
    const value = source.getAttribute(name);
    if (name === "open" || value === node.getAttribute(name)) continue;
    if (value === null) node.removeAttribute(name);
    else node.setAttribute(name, value);
  }
  if (node.id !== "updated") updateChildren(node, source);
}

/**
 * Maps each child's ID, or else its name and its number among the children of that name, to the child.
 * @param {Element} parent
 * @returns {Map<string, ChildNode>}
 */
function indexChildren(parent) {
  /** @type {Map<string, number>} */
  const counts = new Map();
  return new Map([...parent.childNodes].map((child) => {
    const name = (child instanceof Element && child.id) || child.nodeName;
    counts.set(name, (counts.get(name) || 0) + 1);
    return [`${name} ${counts.get(name)}`, child];
  }));
}

/**
 * An open row keeps its index, and the other rows are sorted around it.
 * @param {Element} parent
 * @param {Element} source
 * @returns {void}
 */
function updateChildren(parent, source) {
  const previous = indexChildren(parent);
  const openRows = new Set(parent.matches("table.entries") ? parent.querySelectorAll(OPEN_ROW_SELECTOR) : []);
  openRows.forEach((row) => row.classList.add("unlisted"));
  const children = [...indexChildren(source)].flatMap(([key, sourceChild]) => {
    const child = previous.get(key);
    if (child) updateNode(child, sourceChild);
    return child instanceof Element && openRows.has(child) ? [] : [child || sourceChild];
  });
  openRows.forEach((row) => children.splice([...previous.values()].indexOf(row), 0, row));

  const kept = new Set(children);
  previous.forEach((child) => kept.has(child) || child.remove());
  // Moving a node ends its focus, its selection and a click on it, so the others move past the one in use.
  const anchor = [...parent.children].find(isInUse);
  let next = parent.firstChild;
  for (const child of children) {
    if (child === next || child === anchor) next = child.nextSibling;
    else parent.insertBefore(child, next);
  }
}

/**
 * @param {Element} element
 * @returns {boolean}
 */
function isInUse(element) {
  const selection = getSelection();
  const isSelected = selection !== null && !selection.isCollapsed && element.contains(selection.anchorNode);
  return isSelected || element.matches(":active") || element.contains(document.activeElement);
}

/**
 * Keeps a visible open row at its position on the screen, whatever grows above it.
 * @param {Element} element
 * @param {Element} source
 * @returns {void}
 */
function updateContent(element, source) {
  const getTop = (/** @type {Element} */ row) => row.getBoundingClientRect().top;
  const row = [...document.querySelectorAll(OPEN_ROW_SELECTOR)].find((open) => getTop(open) > 0 && getTop(open) < innerHeight);
  const previousTop = row ? getTop(row) : 0;
  updateNode(element, source);
  if (row) scrollBy(0, getTop(row) - previousTop);
}

/** @returns {Promise<void>} */
async function loadUpdate() {
  const controller = new AbortController();
  setTimeout(() => controller.abort(), FETCH_TIMEOUT_MS);
  const response = await fetch(location.origin + location.pathname + location.search, { cache: "no-store", signal: controller.signal });
  const page = new DOMParser().parseFromString(await response.text(), "text/html");
  // An error page has stood in for one of the dashboard's other pages.
  if (response.ok && page.querySelector("nav") && !page.getElementById("stale")) return location.reload();
  // The alerts of an error page explain why it has no figures.
  for (const selector of response.ok ? ["main"] : ["#alerts", "#alert-bar"]) {
    const [element, source] = [document.querySelector(selector), page.querySelector(selector)];
    if (!element || !source) throw new Error(`the response has no ${selector}`);
    updateContent(element, source);
  }
  if (response.ok) [document.title, updatedAt] = [page.title, new Date()];
  unansweredSinceMs = Infinity;
}

/** @returns {void} */
function refreshPage() {
  unansweredSinceMs = Math.min(unansweredSinceMs, Date.now());
  loadUpdate().then(showAge, showAge).then(() => setTimeout(refreshPage, REFRESH_INTERVAL_MS));
}

/** @returns {void} */
function showAlertBar() {
  const alerts = document.getElementById("alerts");
  document.body.classList.toggle("scrolled", alerts !== null && alerts.getBoundingClientRect().top < 0);
}

addEventListener("scroll", showAlertBar);
addEventListener("click", ({ target }) => {
  if (!(target instanceof Element)) return;
  const link = target.closest("a[href^='#']");
  const linkedDetails = link && document.querySelector(`details${link.getAttribute("href")}`);
  if (linkedDetails) linkedDetails.setAttribute("open", "");
  const details = linkedDetails || target.closest("details");
  const row = details && details.closest("tbody");
  if (row) requestAnimationFrame(() => row.scrollIntoView({ block: "nearest" }));
});
addEventListener("pagehide", () => {
  for (const { id, open } of document.querySelectorAll("details")) {
    if (open) sessionStorage.setItem(OPEN_KEY_PREFIX + id, "");
    else sessionStorage.removeItem(OPEN_KEY_PREFIX + id);
  }
});
for (const details of document.querySelectorAll("details")) {
  const isSearched = details.id === `cell-${new URLSearchParams(location.search).get("cell")}`;
  details.open = isSearched || sessionStorage.getItem(OPEN_KEY_PREFIX + details.id) !== null;
}
showAge();
showAlertBar();
setInterval(showAge, 1000);
setTimeout(refreshPage, REFRESH_INTERVAL_MS);

export {};
