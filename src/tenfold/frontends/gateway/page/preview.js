// Showing a file. Its name chooses among types that cannot run in this origin, and its content chooses nothing.
const PICTURES = { avif: "avif", bmp: "bmp", gif: "gif", jpeg: "jpeg", jpg: "jpeg", png: "png", webp: "webp" };
const TEXTS = "c cfg conf css csv h htm html ics ini js json log md py r rst sh sql tex toml tsv txt vcf xml yaml yml".split(" ");
const element = (tag, fields) => Object.assign(document.createElement(tag), fields);
const typed = (blob, type) => new Blob([blob], { type });

async function text(blob) {
  const bytes = new Uint8Array(await blob.arrayBuffer()), mark = (bytes[0] << 8) | bytes[1];
  const encoding = { 0xfffe: "utf-16le", 0xfeff: "utf-16be" }[mark] ?? "utf-8";
  try {
    return element("pre", { textContent: new TextDecoder(encoding, { fatal: true }).decode(bytes) });
  } catch {
    return element("p", { textContent: "This text is not in Unicode, so it cannot be shown here. Download it instead." });
  }
}

// Opened in a tab of its own, an SVG runs its scripts. A data address has no origin for them to run in.
const drawing = (blob) => new Promise((resolve) => {
  const reader = Object.assign(new FileReader(), { onload: () => resolve(element("img", { src: reader.result })) });
  reader.readAsDataURL(typed(blob, "image/svg+xml"));
});

/** The largest size that is shown, and a function from a blob to its element. Nothing for other kinds of file. */
export function viewerFor(name) {
  const ending = /\.([^./]+)$/.exec(name)?.[1].toLowerCase();
  const by = (tag, type) => async (blob) => element(tag, { src: URL.createObjectURL(typed(blob, type)), title: name });
  if (TEXTS.includes(ending)) return { most: 2e6, show: text };
  if (ending === "svg") return { most: 8e6, show: drawing };
  if (Object.hasOwn(PICTURES, ending)) return { most: 50e6, show: by("img", `image/${PICTURES[ending]}`) };
  if (ending === "pdf" && navigator.pdfViewerEnabled) return { most: 50e6, show: by("iframe", "application/pdf") };
}
