// Handing a file to the browser's downloads. A small one is checked whole first, and a large one is streamed.
import { Refusal } from "./format.js";

const SMALL = 16 << 20, TICK_MS = 5000, SILENT_TICKS = 12, KEEP_BLOB_MS = 60000;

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
  const fail = () => port.postMessage({ failed: true });
  let timer, silentTicks = 0;
  addEventListener("pagehide", fail);
  return new Promise((resolve, reject) => {
    const stopped = () => reject(new Refusal("The download was stopped."));
    timer = setInterval(() => ++silentTicks > SILENT_TICKS && stopped(), TICK_MS);
    port.onmessage = async ({ data: { wants, address } }) => {
      silentTicks = 0;
      if (wants === "frame") return document.body.append(Object.assign(frame, { src: address }));
      if (wants === "sign") return worker.postMessage(address);
      if (wants === "stop") return stopped();
      try {
        const { done, value: bytes } = await parts.next();
        port.postMessage({ bytes }, done ? [] : [bytes.buffer]);
        if (done) resolve();
      } catch (error) {
        reject(error);
      }
    };
    worker.postMessage({ name, size }, [port2]);
  }).catch((error) => {
    fail(); // Firefox goes on listing it as under way.
    throw error instanceof Refusal ? new Refusal(`${error.message} Cancel or delete the unfinished download.`) : error;
  }).finally(() => {
    clearInterval(timer);
    removeEventListener("pagehide", fail);
  });
}

export async function save(name, size, parts) {
  const canStream = size > SMALL && (await navigator.serviceWorker?.register("saver.js").catch(() => null));
  if (canStream) await streamed((await navigator.serviceWorker.ready).active, name, size, parts);
  else saveBlob(name, await collected(parts));
}
