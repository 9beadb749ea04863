// The little that plain forms cannot do. All markup comes from the app's templates; names are only ever set as text.

const LIVE_MS = 1000;
const SLOW_MS = 700;
const GONE = "Tenfold does not answer. Open it again from your menu.";
const find = (selector) => document.querySelector(selector);

async function ask(address, options) {
  const response = await fetch(address, { headers: { "X-Requested-With": "script" }, ...options }).catch(() => null);
  if (!response?.ok) throw new Error(response ? await response.text() : GONE);
  return response.text();
}

async function part(address) {
  const template = document.createElement("template");
  template.innerHTML = await ask(address);
  return template.content;
}

// Changes only what differs, so that the focus, a selection and an opened list stay.
function update(old, fresh) {
  const nodes = [...fresh.childNodes];
  while (old.childNodes.length > nodes.length) old.lastChild.remove();
  nodes.forEach((node, at) => {
    const was = old.childNodes[at];
    if (!was) return old.append(node);
    if (was.isEqualNode(node)) return;
    if (was.nodeName !== node.nodeName || !node.attributes) return was.replaceWith(node);
    for (const name of was.getAttributeNames()) if (name !== "open" && !node.hasAttribute(name)) was.removeAttribute(name);
    for (const { name, value } of node.attributes) was.setAttribute(name, value);
    update(was, node);
  });
}

// Once the app has gone, another program may get its port. So the page then stops asking.
async function keepCurrent(element) {
  try {
    if (!document.hidden) update(element, await part(element.dataset.live));
    setTimeout(keepCurrent, LIVE_MS, element);
  } catch (error) {
    setTimeout(() => find("main").replaceChildren(error.message === GONE ? find("#stopped").content : error.message), LIVE_MS);
  }
}

async function upload(input) {
  const [line, files] = [find("#uploads"), [...input.files]];
  const stay = (event) => event.preventDefault();
  Object.assign(line, { hidden: false, className: "notice" });
  Object.assign(input, { disabled: true, value: "" });
  addEventListener("beforeunload", stay);
  const failures = [];
  for (const [at, file] of files.entries()) {
    line.textContent = `Saving “${file.name}” (${at + 1} of ${files.length}). Keep this page open…`;
    const address = `${input.dataset.upload}&name=${encodeURIComponent(file.name)}`;
    try {
      const taken = JSON.parse(await ask(address));
      if (taken && !confirm(taken.question)) continue;
      await ask(address + (taken ? `&replace=${taken.mark}` : ""), { method: "PUT", body: file });
    } catch (error) {
      failures.push(`Saving “${file.name}” failed. ${error.message}`);
    }
  }
  removeEventListener("beforeunload", stay);
  if (!failures.length) return location.reload();
  Object.assign(line, { textContent: failures.join(" "), className: "notice bad" });
  input.disabled = false;
  part(location.href).then((page) => update(find(".list"), page.querySelector(".list")), () => {});
}

for (const element of document.querySelectorAll("[data-live]")) setTimeout(keepCurrent, LIVE_MS / 2, element);
for (const element of document.querySelectorAll("[data-load]")) {
  part(element.dataset.load)
    .then((content) => update(find("#found"), content))
    .then(() => element.remove())
    .catch((error) => Object.assign(element, { textContent: `The list could not be checked. ${error.message}`, className: "notice bad" }));
}
find("[data-upload]")?.addEventListener("change", (event) => upload(event.target));
find("[data-back]")?.addEventListener("click", () => history.back());
find("[data-copy]")?.addEventListener("click", async ({ target }) => {
  await navigator.clipboard.writeText(find("#code").value);
  target.textContent = "Copied";
});

// A code is of no use unless all of it is seen, also on paper.
for (const box of document.querySelectorAll("#code")) {
  const fit = () => {
    box.style.height = "0";
    box.style.height = `${box.scrollHeight + box.offsetHeight - box.clientHeight}px`;
  };
  fit();
  addEventListener("resize", fit);
  box.after(Object.assign(document.createElement("p"), { className: "printed", textContent: box.value }));
}

// Going back shows a form as it was, and never sends one again. A browser stores its history, so no code goes there.
const fields = [...document.querySelectorAll("form[method=post] input:not([type], [name=code])")];
for (const [at, field] of fields.entries()) field.value = history.state?.[at] ?? field.value;
const remember = () => history.replaceState(fields.map((field) => field.value), "", location.href);

// A second click must not do a step twice.
let isSent = false;
addEventListener("submit", (event) => {
  if (isSent) return event.preventDefault();
  isSent = event.target.method === "post";
  remember();
  setTimeout(() => (find("#working").hidden = false), SLOW_MS);
});
addEventListener("pageshow", (event) => event.persisted && location.reload());
