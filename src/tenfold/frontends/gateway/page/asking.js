// Requests to the gateway. They carry the link's ticket, and never its key.
import { Refusal } from "./format.js";

const PAUSES_MS = [500, 2000, 5000, 10000], SILENCE_MS = 30000, MAX_FAULTS = 8, MAX_REPLY = 2 << 20, MAX_WORDS = 300;
const MOST_AT_ONCE = 6, QUICK_MS = 3000, SLOW_MS = 10000;
const waiting = [];
let underWay = 0, atOnce = 2;

export const toBase64 = (bytes) => btoa(String.fromCharCode(...bytes));
export const fromBase64 = (text) => Uint8Array.from(atob(text), (letter) => letter.charCodeAt(0));
export const jsonIn = (bytes) => JSON.parse(new TextDecoder().decode(bytes));

async function bodyOf(reply, onBytes) {
  const body = new Uint8Array(MAX_REPLY), reader = reply.body.getReader();
  for (let length = 0; ; ) {
    const { done, value } = await reader.read();
    if (done) return body.subarray(0, length);
    if (length + value.length > MAX_REPLY) {
      reader.cancel();
      throw new Refusal("The gateway sent something wrong (too long a reply), so it was refused.");
    }
    body.set(value, length);
    length += value.length;
    onBytes();
  }
}

/** Its status is 0 if the connection has failed or gone silent. Nothing else tells a receiver that one is dead. */
async function post(address, request, signal) {
  const ending = new AbortController(), end = () => ending.abort();
  let timer;
  const heard = () => (clearTimeout(timer), (timer = setTimeout(end, SILENCE_MS)));
  signal?.addEventListener("abort", end);
  try {
    heard();
    // Without `cache`, Firefox keeps every reply in memory, whatever its headers say.
    const reply = await fetch(address, { method: "POST", cache: "no-store", body: JSON.stringify(request), signal: ending.signal });
    return { status: reply.status, body: await bodyOf(reply, heard) };
  } catch (error) {
    if (error instanceof Refusal) throw error;
    return { status: 0 };
  } finally {
    clearTimeout(timer);
    signal?.removeEventListener("abort", end);
  }
}

function refusal({ status, body }) {
  if (!status) return new Refusal("The gateway cannot be reached. Check your connection, or try again later.");
  return new Refusal(new TextDecoder().decode(body.subarray(0, MAX_WORDS)) || "The gateway has refused this.");
}

export async function askOnce(gateway, verb, request) {
  const reply = await post(`${gateway}1/${verb}`, request);
  if (reply.status !== 200) throw refusal(reply);
  return reply.body;
}

/** A slow line has few runs under way. Each takes a megabyte of the gateway's memory, and is lost if the line drops. */
async function inTurn(job) {
  const admit = () => {
    for (; waiting.length && underWay < atOnce; underWay++) waiting.shift()();
  };
  await new Promise((resolve) => (waiting.push(resolve), admit()));
  const began = performance.now();
  try {
    return await job();
  } finally {
    const tookMs = performance.now() - began;
    if (tookMs < QUICK_MS) atOnce = Math.min(MOST_AT_ONCE, atOnce + 1);
    if (tookMs > SLOW_MS) atOnce = Math.max(1, atOnce - 1);
    underWay--;
    admit();
  }
}

/** It outlasts any outage of the line or the gateway, until `signal` stops it. `onWait` is called in each. */
export function askForRun(gateway, request, { signal, onWait }) {
  return inTurn(async () => {
    for (let tries = 0, faults = 0; !signal?.aborted; tries++) {
      const reply = await post(`${gateway}1/run`, request, signal);
      if (reply.status === 200) return reply.body;
      if (reply.status && (reply.status < 500 || ++faults > MAX_FAULTS)) throw refusal(reply);
      if (signal?.aborted) break;
      onWait?.();
      await new Promise((resolve) => setTimeout(resolve, PAUSES_MS[tries] ?? PAUSES_MS.at(-1)));
    }
    throw new Refusal("The download was stopped.");
  });
}
