// A video feed on a phone's gateway. The app allows this page's origin, and opens it with #gateway=GATEWAY_URL.

import { playClip, sendHint, stopClip } from "./player.js";
import { followStatus } from "./status.js";

/**
 * @typedef {object} CatalogClip
 * @property {string} clip_id
 * @property {number} publication_index
 * @property {string | null} title
 * @property {number | null} duration_s
 * @property {string} media_type
 * @property {string | null} poster_url
 */

/** @typedef {{element: HTMLButtonElement, clip: CatalogClip, isNew: boolean}} Card */

const RETRY_DELAY_MS = 2000;
const REMOVAL_NOTICE_MS = 8000;
const HLS_TYPE = "application/vnd.apple.mpegurl";

const gatewayUrl = new URLSearchParams(location.hash.slice(1)).get("gateway") ?? "";
const [feed, feedStatus, nextButton, showNewButton, removalNotice] = [
  "feed",
  "feed-status",
  "next",
  "show-new",
  "removal",
].map((id) => /** @type {HTMLElement} */ (document.getElementById(id)));
/** @type {Map<string, Card>} By clip ID. A card keeps its element, and with it the focus and the scroll position. */
const cards = new Map();
/** @type {Card | undefined} */
let currentCard;
// The clips of the first synchronized listing are not marked as new.
let hasFirstListing = false;
let prefetchedIndex = -1;
let removalTimer = 0;

/**
 * @param {number} durationS
 * @returns {string}
 */
function formatDuration(durationS) {
  const seconds = Math.round(durationS);
  return `${Math.floor(seconds / 60)}:${String(seconds % 60).padStart(2, "0")}`;
}

/**
 * @param {string} tagName
 * @param {object} properties
 * @returns {HTMLElement}
 */
function createElement(tagName, properties) {
  return Object.assign(document.createElement(tagName), properties);
}

/**
 * @param {string | null} url
 * @returns {HTMLElement}
 */
function createPoster(url) {
  const placeholder = createElement("span", { className: "placeholder" });
  if (!url) {
    return placeholder;
  }
  const image = createElement("img", { loading: "lazy", alt: "", src: url });
  // A poster that is not stored on the phone is unavailable while the phone is offline.
  image.addEventListener("error", () => {
    image.replaceWith(placeholder);
    setTimeout(() => placeholder.isConnected && placeholder.replaceWith(createPoster(url)), 5 * RETRY_DELAY_MS);
  });
  return image;
}

/**
 * @param {Card} card
 * @returns {void}
 */
function renderCard({ element, clip, isNew }) {
  const title = createElement("span", { className: "card-title", textContent: clip.title ?? clip.clip_id });
  title.prepend(isNew ? createElement("mark", { textContent: "New" }) : "");
  const duration = createElement("small", { textContent: clip.duration_s ? formatDuration(clip.duration_s) : "" });
  element.replaceChildren(createPoster(clip.poster_url), title, duration);
}

/**
 * @param {Card | undefined} card
 * @returns {Card | undefined}
 */
function findNextCard(card) {
  const element = card?.element.isConnected ? card.element.nextElementSibling : feed.firstElementChild;
  return [...cards.values()].find((other) => other.element === element);
}

/**
 * Prefetches the start of the clip after the current one, or of the first clip before any tap.
 * @returns {void}
 */
function prepareNextCard() {
  const clip = findNextCard(currentCard)?.clip;
  nextButton.hidden = !clip;
  if (clip && clip.publication_index !== prefetchedIndex) {
    prefetchedIndex = clip.publication_index;
    sendHint(`${gatewayUrl}/prefetch/${encodeURIComponent(clip.clip_id)}`, "POST");
  }
}

/**
 * @param {Card} card
 * @returns {void}
 */
function selectCard(card) {
  currentCard?.element.removeAttribute("aria-current");
  currentCard = card;
  card.isNew = false;
  card.element.querySelector("mark")?.remove();
  card.element.setAttribute("aria-current", "true");
  playClip(gatewayUrl, card.clip);
  prepareNextCard();
  card.element.scrollIntoView({ block: "nearest" });
}

/**
 * @param {CatalogClip} clip
 * @returns {Card}
 */
function updateCard(clip) {
  const previous = cards.get(clip.clip_id);
  if (previous && JSON.stringify(describeCard(previous.clip)) === JSON.stringify(describeCard(clip))) {
    return Object.assign(previous, { clip });
  }
  const card = previous ?? { element: document.createElement("button"), clip, isNew: hasFirstListing };
  if (!previous) {
    cards.set(clip.clip_id, card);
    card.element.dataset.clipId = clip.clip_id;
    card.element.addEventListener("click", () => selectCard(card));
    showNewButton.hidden &&= !card.isNew || feed.scrollTop === 0;
  }
  card.clip = clip;
  renderCard(card);
  return card;
}

/**
 * @param {CatalogClip} clip
 * @returns {unknown[]}
 */
function describeCard(clip) {
  return [clip.title, clip.duration_s, clip.poster_url];
}

/**
 * A clip that is taken down or has expired stops playing, although the gateway would finish its play.
 * @param {Card[]} removedCards
 * @returns {void}
 */
function removeCards(removedCards) {
  for (const card of removedCards) {
    cards.delete(card.clip.clip_id);
    card.element.remove();
    if (card === currentCard) {
      stopClip("This clip has been taken down.");
    }
  }
  const clips = removedCards.filter((card) => card !== currentCard).map((card) => card.clip);
  if (clips.length > 0) {
    const subject = clips.length > 1 ? `${clips.length} clips have` : `“${clips[0].title ?? clips[0].clip_id}” has`;
    removalNotice.textContent = `${subject} been taken down.`;
    clearTimeout(removalTimer);
    removalTimer = setTimeout(() => removalNotice.replaceChildren(), REMOVAL_NOTICE_MS);
  }
}

/**
 * A new clip goes to the top. Any other keeps its position, also when it is replaced.
 * @returns {Promise<void>}
 */
async function renderFeed() {
  /** @type {{is_synchronized: boolean, clips: CatalogClip[]}} */
  const listing = await (await fetch(`${gatewayUrl}/catalog`)).json();
  const clips = listing.clips.filter((clip) => clip.media_type.startsWith("video/") || clip.media_type === HLS_TYPE);
  const clipIds = new Set(clips.map((clip) => clip.clip_id));
  removeCards([...cards.values()].filter((card) => !clipIds.has(card.clip.clip_id)));
  for (const clip of clips.sort((left, right) => left.publication_index - right.publication_index)) {
    const { element } = updateCard(clip);
    if (!element.isConnected) {
      feed.prepend(element);
    }
  }
  hasFirstListing ||= listing.is_synchronized;
  prepareNextCard();
  const emptyText = listing.is_synchronized ? "There are no clips yet." : "Connecting to the stadium…";
  feedStatus.textContent = clips.length > 0 ? "" : emptyText;
  if (!listing.is_synchronized) {
    setTimeout(queueRender, RETRY_DELAY_MS);
  }
}

let [lastRender, isRenderQueued] = [Promise.resolve(), false];

/**
 * Renders run one at a time, and the events that arrive during one share the next.
 * @returns {void}
 */
function queueRender() {
  if (!isRenderQueued) {
    isRenderQueued = true;
    lastRender = lastRender.then(() => {
      isRenderQueued = false;
      return renderFeed().catch(() => {
        feedStatus.textContent = "The clips cannot be updated. Trying again…";
      });
    });
  }
}

/** @returns {void} */
function followCatalog() {
  const events = new EventSource(`${gatewayUrl}/catalog/events`);
  events.addEventListener("open", queueRender);
  events.addEventListener("message", queueRender);
  // After some errors, an EventSource does not reconnect by itself.
  events.addEventListener("error", () => {
    events.close();
    queueRender();
    setTimeout(followCatalog, RETRY_DELAY_MS);
  });
}

nextButton.addEventListener("click", () => {
  const card = findNextCard(currentCard);
  if (card) {
    selectCard(card);
  }
});
showNewButton.addEventListener("click", () => feed.scrollTo({ top: 0, behavior: "smooth" }));
feed.addEventListener("scroll", () => {
  showNewButton.hidden ||= feed.scrollTop === 0;
});
if (gatewayUrl) {
  followCatalog();
  followStatus(gatewayUrl);
} else {
  feedStatus.textContent = "Open this page from the app. Its URL needs #gateway=GATEWAY_URL.";
}
