// What the holder of a link sees. Names and messages only ever become text.
import { Refusal } from "./format.js";
import { openLink } from "./link.js";
import { viewerFor } from "./preview.js";
import { collected, save, saveBlob } from "./saving.js";

const SHOWN_UNASKED = 8e6;
const $ = (selector) => document.querySelector(selector);
const add = (parent, tag, fields) => parent.appendChild(Object.assign(document.createElement(tag), fields));
/** Without what would break the line, or make `fdp.exe` read as `exe.pdf`. */
const plain = (name) => name.replace(/[\p{Cc}\p{Cs}\u2028-\u202e\u2066-\u2069]/gu, "\ufffd");
let downloads = 0;

function sizeText(bytes) {
  const step = [999.5, 999.5e3, 999.5e6].filter((least) => bytes >= least).length;
  return `${Number((bytes / 1000 ** step).toPrecision(3))} ${["B", "kB", "MB", "GB"][step]}`;
}

function say(output, text, isBad = false) {
  Object.assign(output, { textContent: text, className: isBad ? "bad" : "" });
}

const complain = (output, error) => say(output, error instanceof Refusal ? error.message : `This page has failed: ${error}`, true);

/** Gives `use` the version's parts, and shows how far it is. Whatever is still being asked for then stops. */
async function counting({ size, parts }, output, doing, use) {
  const stopping = new AbortController(), { signal } = stopping;
  let done = 0;
  const tell = (words) => signal.aborted || say(output, `${words} ${sizeText(done)} of ${sizeText(size)}`);
  async function* counted() {
    say(output, doing);
    for await (const part of parts({ signal, onWait: () => tell(`${doing} Waiting for the connection.`) })) {
      done += part.length;
      tell(doing);
      yield part;
    }
  }
  return use(counted()).finally(() => stopping.abort());
}

function addFile(list, file, name, isAlone) {
  const item = add(list, "li"), row = add(item, "div", { className: "row" }), viewer = viewerFor(name);
  add(row, "span", { className: "name", textContent: (name = plain(name)) });
  const size = add(row, "span", { className: "quiet", textContent: file.size === null ? "" : sizeText(file.size) });
  const actions = add(row, "span", { className: "actions" }), output = add(item, "output"), shown = add(item, "div");
  let kept = null; // What is shown, so that saving it uses up no more of the link.

  const open = async () => {
    say(output, "Opening…");
    const version = await file.open();
    size.textContent = sizeText(version.size);
    return version;
  };
  const button = (words, job) => {
    const control = add(actions, "button", { textContent: words, ariaLabel: `${words}: ${name}` });
    control.onclick = async (event) => {
      for (const one of actions.children) one.disabled = true;
      await job(control, !event).catch((error) => complain(output, error));
      for (const one of actions.children) one.disabled = false;
    };
    return control;
  };

  async function toggle(control, isUnasked) {
    if (kept) {
      URL.revokeObjectURL(shown.firstChild.src);
      shown.replaceChildren();
      kept = null;
    } else {
      const version = await open();
      if (version.size > Math.min(viewer.most, isUnasked ? SHOWN_UNASKED : Infinity)) {
        return say(output, isUnasked ? "" : "It is too large to show here. Download it instead.");
      }
      kept = await counting(version, output, "Loading…", collected);
      shown.replaceChildren(await viewer.show(kept));
    }
    say(output, "");
    Object.assign(control, { textContent: kept ? "Hide" : "Show", ariaLabel: `${kept ? "Hide" : "Show"}: ${name}` });
  }

  async function download() {
    if (kept) saveBlob(name, kept);
    else {
      const version = await open();
      downloads++;
      await counting(version, output, "Downloading. Keep this page open.", (parts) => save(name, version.size, parts)).finally(() => downloads--);
    }
    say(output, "Done. It is in your downloads.");
  }

  const show = viewer && !(file.size > viewer.most) && button("Show", toggle);
  button("Download", download).className = "main";
  if (show && isAlone) show.onclick();
}

/** Folders come first, and each is filled when it is opened. */
function addFolder(list, files, start) {
  const folders = new Map(), own = [];
  for (const file of files) {
    const end = file.path.indexOf("/", start), name = file.path.slice(start, end);
    if (end < 0) own.push(file);
    else (folders.get(name) ?? folders.set(name, []).get(name)).push(file);
  }
  for (const [name, inside] of folders) {
    const details = add(add(list, "li"), "details");
    add(details, "summary", { className: "name", textContent: plain(name) });
    details.addEventListener("toggle", () => addFolder(add(details, "ul"), inside, start + name.length + 1), { once: true });
  }
  for (const file of own) addFile(list, file, file.path.slice(start), false);
}

async function main() {
  if (!crypto.subtle) throw new Refusal("This page works only at an address that begins with https.");
  const { name, isFolder, expires, isPartial, files } = await openLink($("meta[name=gateway]").content, location.hash);
  $("h1").textContent = isFolder ? plain(name) : "A file for you";
  $("#terms").textContent = `This link works until ${expires.toLocaleString([], { dateStyle: "long", timeStyle: "short" })}.`;
  if (isPartial) say($("#status"), "The folder has newer files that this link cannot show. Tell its sender.", true);
  else say($("#status"), files.length ? "" : "There are no files in this folder.");
  if (isFolder) addFolder($("#files"), files, 0);
  else addFile($("#files"), files[0], name, true);
}

addEventListener("hashchange", () => location.reload());
addEventListener("beforeunload", (event) => downloads && event.preventDefault());
main().catch((error) => complain($("#status"), error));
