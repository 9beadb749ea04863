// A service worker that streams a file from the page into the browser's downloads.
// That is always an attachment of no type, so it never runs in this origin.
const waiting = new Map();

addEventListener("install", () => skipWaiting());

addEventListener("message", ({ data: file, ports: [port] }) => {
  if (!port) return; // The page only keeps this worker alive.
  const pull = (stream) => new Promise((resolve) => {
    port.onmessage = ({ data: { bytes, failed } }) => {
      resolve(failed ? stream.error(new Error("refused")) : bytes ? stream.enqueue(bytes) : stream.close());
    };
    port.postMessage({ wants: "more" });
  });
  const body = new ReadableStream({ pull, cancel: () => port.postMessage({ wants: "stop" }) }, { highWaterMark: 2 });
  const name = encodeURIComponent(file.name).replace(/['()*]/g, (sign) => `%${sign.charCodeAt(0).toString(16)}`);
  const headers = {
    "Content-Type": "application/octet-stream",
    "Content-Length": file.size,
    "Content-Disposition": `attachment; filename*=UTF-8''${name}`,
    "X-Content-Type-Options": "nosniff",
  };
  const address = `${registration.scope}download/${crypto.randomUUID()}`;
  waiting.set(address, new Response(body, { headers }));
  port.postMessage({ address });
});

addEventListener("fetch", (event) => {
  if (waiting.has(event.request.url)) event.respondWith(waiting.get(event.request.url));
  waiting.delete(event.request.url);
});
