// A service worker that streams a file from the page into the browser's downloads.
// That is always an attachment of no type, so it never runs in this origin.
//
// Firefox ends a worker 30 s after its last event, and then passes a cut-off download for a finished one. So the worker
// keeps asking the page for a message, and fails the download while it still can. Chromium waits for a frozen page.
const TICK_MS = 4000, SILENT_TICKS = navigator.userAgentData ? Infinity : 5;
const waiting = new Map(), silentTicks = new Map();

addEventListener("message", (event) => {
  event.waitUntil(new Promise((resolve) => setTimeout(resolve, 2 * TICK_MS))); // No newer worker takes over meanwhile.
  if (event.ports.length) offer(event.data, event.ports[0]);
  else if (silentTicks.has(event.data)) silentTicks.set(event.data, 0);
});

function offer(file, port) {
  const address = `${registration.scope}download/${crypto.randomUUID()}`;
  let timer;
  const stopWatching = () => (clearInterval(timer), silentTicks.delete(address));
  const start = (stream) => {
    silentTicks.set(address, 0);
    timer = setInterval(() => {
      silentTicks.set(address, silentTicks.get(address) + 1);
      if (silentTicks.get(address) <= SILENT_TICKS) return port.postMessage({ wants: "sign", address });
      stream.error(new Error("the page is silent"));
      cancel();
    }, TICK_MS);
  };
  const cancel = () => (stopWatching(), port.postMessage({ wants: "stop" }));
  const pull = (stream) => new Promise((resolve) => {
    port.onmessage = ({ data: { bytes, failed } }) => {
      if (!bytes) stopWatching();
      resolve(failed ? stream.error(new Error("refused")) : bytes ? stream.enqueue(bytes) : stream.close());
    };
    port.postMessage({ wants: "more" });
  });
  const body = new ReadableStream({ start, pull, cancel }, { highWaterMark: 2 });
  const name = encodeURIComponent(file.name).replace(/['()*]/g, (sign) => `%${sign.charCodeAt(0).toString(16)}`);
  const headers = {
    "Content-Type": "application/octet-stream",
    "Content-Length": file.size,
    "Content-Disposition": `attachment; filename*=UTF-8''${name}`,
    "X-Content-Type-Options": "nosniff",
  };
  waiting.set(address, new Response(body, { headers }));
  port.postMessage({ wants: "frame", address });
}

addEventListener("fetch", (event) => {
  if (waiting.has(event.request.url)) event.respondWith(waiting.get(event.request.url));
  waiting.delete(event.request.url);
});
