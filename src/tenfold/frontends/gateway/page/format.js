// The reading half of docs/format.md: headers, pointers, open records, the file tree, sealing and extents.
// It does no I/O. Whatever a gateway sends passes through here before any of it is shown or saved.
import { chacha20poly1305, sha256, xsalsa20poly1305 } from "./ciphers.js";

export const CHUNK = 4096;
const PIECE = 1379, RECORD = 1475, SALT = 25, TAG = 16, SIGNATURE = 64, EMPTY = new Uint8Array(32);
const EXTENTS = 2, SUCCESSOR = 3, HEIR = 4, LAST_KNOWN = 5, FIRST_OPTIONAL = 128;
const ascii = (text) => new TextEncoder().encode(text);
const [K, L, N, O, P, T, l, m, n, p] = [..."KLNOPTlmnp"].map(ascii), UNLOCKED = ascii("unlocked");

export const view = (bytes) => new DataView(bytes.buffer, bytes.byteOffset, bytes.length);
export const equal = (a, b) => a.length === b.length && a.every((byte, at) => byte === b[at]);
const isZero = (bytes) => !bytes.some(Boolean);
const xor = (bytes, mask) => bytes.map((byte, at) => byte ^ mask[at]);

function joined(...parts) {
  const whole = new Uint8Array(parts.reduce((sum, part) => sum + part.length, 0));
  parts.reduce((at, part) => (whole.set(part, at), at + part.length), 0);
  return whole;
}

const fresh = sha256.create(), state = sha256.create(); // A new state for each hash would take half of the time.
function hash(...parts) {
  fresh._cloneInto(state);
  for (const part of parts) state.update(part);
  const digest = new Uint8Array(32);
  state.digestInto(digest);
  return digest;
}
const tagged = (tag, ...parts) => joined(ascii(`tenfold/1/${tag}\0`), ...parts);
export const taggedHash = (tag, ...parts) => hash(tagged(tag, ...parts));

/** Its message is for the reader. */
export class Refusal extends Error {}

export function check(holds, what) {
  if (!holds) throw new Refusal(`The gateway sent something wrong (${what}), so it was refused.`);
}

function decrypted(cipher, sealed) {
  try {
    return cipher.decrypt(sealed);
  } catch {
    throw new Refusal("This file does not open with the link's key. Ask the sender for a new link.");
  }
}

export async function header(raw, index) {
  const signed = raw.subarray(0, -SIGNATURE), key = raw.subarray(2, 34), hasSections = raw[0] === 3;
  check((raw[0] === 1 || hasSections) && raw[1] === 72 && signed.length >= (hasSections ? 354 : 350), "not a header");
  check(equal(taggedHash("index", key), index), "another file");
  const signer = await crypto.subtle.importKey("raw", key, "Ed25519", false, ["verify"]).catch(() => {
    throw new Refusal("This browser is too old to check the files. Please update it, or use another.");
  });
  const id = taggedHash("header", signed);
  check(await crypto.subtle.verify("Ed25519", signer, raw.subarray(-SIGNATURE), tagged("header", id)), "a bad signature");
  check(raw[42] === 3 && raw[43] === 10 && !raw[44], "a deleted file");
  const fields = view(signed), size = Number(fields.getBigUint64(45)), sections = {};
  for (let at = 354; hasSections && at < signed.length; at += 3 + fields.getUint16(at + 1)) {
    check(at + 3 <= signed.length && at + 3 + fields.getUint16(at + 1) <= signed.length, "a header that is cut short");
    if (signed[at] > LAST_KNOWN && signed[at] < FIRST_OPTIONAL) throw new Refusal("This file needs a newer page.");
    sections[signed[at]] = signed.slice(at + 3, at + 3 + fields.getUint16(at + 1));
  }
  const chunks = hasSections ? fields.getUint32(350) : Math.ceil(size / CHUNK);
  check(chunks <= 2 ** 20 && size <= chunks * CHUNK, "too large a file");
  return { id, sequence: fields.getBigUint64(34), size, chunks, root: raw.slice(61, 93), sections };
}

export const isPointer = (head) => SUCCESSOR in head.sections;
const checkOf = (key) => taggedHash("pointer-check", key).subarray(0, 8);

/** The index and read key to which a version leads. With a move's `number`, by the pointer that it announces. */
export function successor({ sections }, readKey, number) {
  let pointer = sections[SUCCESSOR];
  if (number.length) {
    check(sections[HEIR] && equal(sections[HEIR].subarray(64, 72), checkOf(number)), "another move's number");
    const veil = [0, 1, 2, 3].map((block) => taggedHash("pointer-heir", number, [block]));
    pointer = xor(sections[HEIR].subarray(72), joined(...veil));
  }
  check(pointer?.length === 112, "not an open pointer");
  const index = pointer.slice(0, 32), keys = [readKey, taggedHash("pointer", readKey)];
  const key = keys.find((key) => equal(checkOf(key), pointer.subarray(40, 48)));
  check(key, "another file's pointer");
  return [index, xor(pointer.subarray(48, 80), taggedHash("pointer-read", key, index))];
}

const latchOf = (record) =>
  equal(record.subarray(PIECE, PIECE + 8), UNLOCKED) ? record.subarray(PIECE + 8, PIECE + 24) : null;

export function leafOf(record, share) {
  if (isZero(record)) return EMPTY;
  const latch = latchOf(record), lock = latch && hash(O, latch).subarray(0, 24), width = latch ? 18 : 24;
  const start = (level) => !latch ? [level ? N : P]
    : [level ? n : p, Uint8Array.of([0, 10, 16, 20][level] + (share >> level)), lock.subarray(0, 16)];
  let node = hash(...start(0), record.subarray(0, PIECE));
  for (let level = 0; level < 4; level++) {
    const at = RECORD - (4 - level) * width, pair = [node.subarray(0, width), record.subarray(at, at + width)];
    if ((share >> level) & 1) pair.reverse();
    node = hash(...(level < 3 ? start(level + 1) : latch ? [l, lock] : [L]), ...pair);
  }
  return node;
}

function fold(chunks, first, leaves, proof) {
  let used = 0, height = 0;
  const node = (start, width) => {
    if (start >= chunks) return EMPTY;
    if (start + width <= first || start >= first + leaves.length) return proof.subarray(used, (used += 32));
    if (width === 1) return leaves[start - first];
    const left = node(start, width / 2), right = node(start + width / 2, width / 2);
    return isZero(left) && isZero(right) ? EMPTY : hash(T, left, right);
  };
  while (2 ** height < chunks) height++;
  const root = node(0, 2 ** height);
  check(used === proof.length, "a proof of the wrong length");
  return root;
}

/** One chunk's plaintext, from its records of shares 0 to 2. Zeros at its end may be left out. */
export function unseal(records, number, readKey) {
  const sealed = joined(...records.map((record) => record.subarray(0, PIECE))), latch = latchOf(records[0]);
  if (isZero(sealed)) return new Uint8Array(0);
  let body = sealed.subarray(0, -TAG), tag = sealed.subarray(-TAG), opener = new Uint8Array(0), gap = 0;
  if (latch) {
    opener = xor(latch, tag);
    tag = xor(tag, hash(m, opener, body));
    while (gap < 41 * 32 && records.every((record) => isZero(record.subarray(1331 - gap, 1363 - gap)))) gap += 32;
    const thirds = records.flatMap((record) => [record.subarray(0, 1363 - gap), record.subarray(1363, PIECE)]);
    if (gap) body = joined(...thirds.slice(0, -1));
  }
  const place = new Uint8Array(8), key = hash(K, readKey, body.subarray(0, SALT), opener);
  view(place).setUint32(4, number);
  return decrypted(chacha20poly1305(key, new Uint8Array(12), place), joined(body.subarray(SALT), tag));
}

// The cipher binds a chunk to its place but not to its version, and a hole has no tag. Only the tree catches those.
export function openRun(head, readKey, first, count, bytes) {
  check(bytes.length >= 3 * count * RECORD, "too few records");
  const record = (share, at) => bytes.subarray((share * count + at) * RECORD, (share * count + at + 1) * RECORD);
  const chunks = Array.from({ length: count }, (_, at) => [0, 1, 2].map((share) => record(share, at)));
  const leaves = chunks.map((records) => {
    const [leaf, ...others] = records.map(leafOf);
    check(others.every((other) => equal(leaf, other)), "pieces of different chunks");
    return leaf;
  });
  check(equal(fold(head.chunks, first, leaves, bytes.subarray(3 * count * RECORD)), head.root), "unsigned chunks");
  const plaintext = new Uint8Array(count * CHUNK);
  chunks.forEach((records, at) => plaintext.set(unseal(records, first + at, readKey), at * CHUNK));
  return plaintext;
}

/** Gives [chunk, length] in the order of the file's bytes. `page` gives one chunk's plaintext. */
export async function* extents(head, readKey, page) {
  const pages = new Set();
  async function* under(bytes, depth, size) {
    const fields = view(bytes), entries = [];
    check(bytes.length % 12 === 0 && depth <= 3, "a bad table of extents");
    for (let at = 0; at < bytes.length; at += 12) entries.push([0, 4, 8].map((field) => fields.getUint32(at + field)));
    check(entries.reduce((sum, [, length]) => sum + length, 0) === size, "extents of the wrong length");
    for (const [chunk, length, free] of entries) {
      const end = chunk + (depth ? 1 : Math.ceil(length / CHUNK) + free);
      check(end <= head.chunks && !(length && free), "an extent past the end");
      if (depth) {
        check(!pages.has(chunk) && pages.add(chunk), "a page of extents that is named twice");
        const below = await page(chunk), count = view(below).getUint32(0);
        check(count > 0 && count <= 341, "a bad page of extents");
        yield* under(below.subarray(4, 4 + 12 * count), depth - 1, length);
      } else if (length) yield [chunk, length];
    }
  }
  const table = head.sections[EXTENTS];
  if (!table) {
    check(head.chunks === Math.ceil(head.size / CHUNK), "no table of extents");
    return yield [0, head.size];
  }
  check(table.length > 40, "a bad table of extents");
  const root = decrypted(xsalsa20poly1305(taggedHash("extents", readKey), table.subarray(0, 24)), table.subarray(24));
  yield* under(root.subarray(1), root[0], head.size);
}
