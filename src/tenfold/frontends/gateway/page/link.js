// A link and its files, through a gateway that is trusted only to name the newest version.
import { askForRun, askOnce, fromBase64, jsonIn, toBase64 } from "./asking.js";
import { CHUNK, Refusal, check, equal, extents, header, isPointer, successor, taggedHash, view } from "./format.js";

const RUN = 256, MAX_STEPS = 9, MAX_RECORD = 8 << 20, TERMS = 25, NONCE = 12;
const WORKERS = Math.min(4, navigator.hardwareConcurrency || 2), AHEAD = 3 * WORKERS;
const workers = [], jobs = new Map();
let lastJob = 0;

function newWorker() {
  const worker = new Worker("opener.js", { type: "module" });
  worker.onmessage = ({ data: { job, bytes, failure } }) => {
    const { resolve, reject } = jobs.get(job);
    jobs.delete(job);
    failure ? reject(new Refusal(failure)) : resolve(bytes);
  };
  worker.onerror = () => {
    workers.length = 0;
    for (const { reject } of jobs.values()) reject(new Refusal("A part of this page did not load. Please reload it."));
  };
  return worker;
}

function inWorker(message) {
  return new Promise((resolve, reject) => {
    jobs.set(++lastJob, { resolve, reject });
    (workers[lastJob % WORKERS] ??= newWorker()).postMessage({ job: lastJob, ...message }, [message.reply.buffer]);
  });
}

export function parseCode(fragment) {
  const [, format, digits] = /tf(\d{1,3})ln-([a-z2-7]*)/.exec(fragment.toLowerCase().replace(/%0a|%0d|%20/g, "")) ?? [];
  if (format && format !== "1") throw new Refusal("This link needs a newer page. Tell its sender.");
  const bits = [...(digits ?? "")].map((digit) => "abcdefghijklmnopqrstuvwxyz234567".indexOf(digit).toString(2).padStart(5, "0"));
  const bytes = Uint8Array.from(bits.join("").match(/.{8}/g) ?? [], (byte) => parseInt(byte, 2));
  if (!equal(taggedHash("link", bytes.subarray(0, 80)).subarray(0, 3), bytes.subarray(80))) {
    throw new Refusal("This link is mistyped or cut short. Copy all of it, to its very end.");
  }
  return { ticket: bytes.slice(0, 64), key: bytes.slice(64, 80) };
}

/** The newest version's size, and a generator of its bytes. No part is given out before it is checked. */
async function openFile(gateway, ticket, index, key, floors = []) {
  const request = { ticket: toBase64(ticket), file: toBase64(index) }, least = new Map(floors);
  const reply = await askOnce(gateway, "open", request);
  let steps = [], head;
  try {
    steps = jsonIn(reply).map((step) => [step.header, step.number].map(fromBase64));
  } catch {} // The next line refuses it.
  check(steps.length > 0 && steps.length <= MAX_STEPS, "no header");
  for (const [at, [raw, number]] of steps.entries()) {
    head = await header(raw, index);
    check(head.sequence >= BigInt(least.get(toBase64(index)) ?? 0), "a version from before the link");
    if (at + 1 < steps.length) [index, key] = successor(head, key, number);
  }
  check(!isPointer(head), "a pointer that it did not follow");

  async function* parts(watch = {}) {
    const download = toBase64(crypto.getRandomValues(new Uint8Array(16))), version = toBase64(head.id);
    const run = async (first, count) => {
      const reply = await askForRun(gateway, { ...request, version, download, first, count }, watch);
      return inWorker({ head, key, first, count, reply });
    };
    const coming = [];
    for await (const [chunk, length] of extents(head, key, (page) => run(page, 1))) {
      for (let done = 0; done < length; done += RUN * CHUNK) {
        const wanted = Math.min(length - done, RUN * CHUNK);
        coming.push(run(chunk + done / CHUNK, Math.ceil(wanted / CHUNK)).then((bytes) => bytes.subarray(0, wanted)));
        coming.at(-1).catch(() => {}); // It is thrown when its turn comes.
        if (coming.length >= AHEAD) yield await coming.shift();
      }
    }
    while (coming.length) yield await coming.shift();
  }
  return { size: head.size, parts };
}

/** The record is read like any other file, so only the link's member can have written the list. */
export async function openLink(gateway, fragment) {
  const { ticket, key } = parseCode(fragment);
  while (workers.length < WORKERS) workers.push(newWorker()); // They could not be loaded during an outage.
  const file = await openFile(gateway, ticket, ticket.slice(0, 32), ticket.slice(32));
  check(file.size > TERMS && file.size <= MAX_RECORD, "not a link");
  const record = new Uint8Array(file.size), fields = view(record);
  let length = 0;
  for await (const part of file.parts()) record.set(part, (length += part.length) - part.length);
  if (!equal(record.subarray(0, 5), new TextEncoder().encode("tfln\x01"))) throw new Refusal("This link needs a newer page.");
  const expires = new Date(1000 * Number(fields.getBigUint64(5))), sealed = record.subarray(TERMS + 32 * fields.getUint32(21));
  const checkDate = () => {
    if (Date.now() >= expires) throw new Refusal("By this device's clock, this link has expired. Ask its sender for a new one.");
  };
  checkDate();
  const cipher = await crypto.subtle.importKey("raw", key, "AES-GCM", false, ["decrypt"]);
  const text = await crypto.subtle.decrypt({ name: "AES-GCM", iv: sealed.subarray(0, NONCE) }, cipher, sealed.subarray(NONCE))
    .catch(() => Promise.reject(new Refusal("This link has the wrong key. Ask its sender for it again.")));
  const { name, is_folder: isFolder, is_partial: isPartial, files } = jsonIn(text);
  const listed = ({ path, size, index, key, floors }) => ({
    path: path || name,
    size,
    open: async () => (checkDate(), openFile(gateway, ticket, fromBase64(index), fromBase64(key), floors)),
  });
  return { name, isFolder, expires, isPartial, files: files.map(listed) };
}
