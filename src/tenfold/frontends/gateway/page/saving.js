// Handing a file to the browser's downloads. A small one is checked whole first, and a large one is streamed.
import { Refusal } from "./format.js";

const SMALL = 16 << 20, KEEP_ALIVE_MS = 5000, KEEP_BLOB_MS = 60000;

export async function collected(parts) {
  const blobs = [];
  for await (const part of parts) blobs.push(new Blob([part])); // The browser may keep these on disk.
  return new Blob(blobs);
}

export function saveBlob(name, blob) {
  const href = URL.createObjectURL(new Blob([blob], { type: "application/octet-stream" }));
  Object.assign(document.createElement("a"), { href, download: name }).click();
  setTimeout(() => URL.revokeObjectURL(href), KEEP_BLOB_MS);
}

function streamed(worker, name, size, parts) {
  const { port1: port, port2 } = new MessageChannel(), frame = Object.assign(document.createElement("iframe"), { hidden: true });
  const alive = setInterval(() => worker.postMessage(null), KEEP_ALIVE_MS), fail = () => port.postMessage({ failed: true });
  addEventListener("pagehide", fail);
  return new Promise((resolve, reject) => {
    port.onmessage = async ({ data: { address, wants } }) => {
      if (address) return document.body.append(Object.assign(frame, { src: address }));
      if (wants === "stop") return reject(new Refusal("The download was cancelled."));
      try {
        const { done, value: bytes } = await parts.next();
        port.postMessage({ bytes }, done ? [] : [bytes.buffer]);
        if (done) resolve();
      } catch (error) {
        fail();
        reject(error);
      }
    };
    worker.postMessage({ name, size }, [port2]);
  }).finally(() => {
    clearInterval(alive);
    removeEventListener("pagehide", fail);
  });
}

export async function save(name, size, parts) {
  const canStream = size > SMALL && (await navigator.serviceWorker?.register("saver.js").catch(() => null));
  if (canStream) await streamed((await navigator.serviceWorker.ready).active, name, size, parts);
  else saveBlob(name, await collected(parts));
}
