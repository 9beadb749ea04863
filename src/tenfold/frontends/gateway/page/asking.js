// Requests to the gateway. They carry the link's ticket, and never its key.
import { Refusal } from "./format.js";

const PAUSES_MS = [500, 2000, 5000, 10000], MAX_REPLY = 2 << 20, MAX_WORDS = 300;

export const toBase64 = (bytes) => btoa(String.fromCharCode(...bytes));
export const fromBase64 = (text) => Uint8Array.from(atob(text), (letter) => letter.charCodeAt(0));
export const jsonIn = (bytes) => JSON.parse(new TextDecoder().decode(bytes));

async function bodyOf(reply) {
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
  }
}

/** A run is `patient`, so that a long download outlasts a dropped connection or the gateway's restart. */
export async function ask(gateway, verb, request, patient) {
  for (const pause of [...(patient ? PAUSES_MS : []), null]) {
    let status = 0, body;
    try {
      // Without `cache`, Firefox keeps every reply in memory, whatever its headers say.
      const reply = await fetch(`${gateway}1/${verb}`, { method: "POST", cache: "no-store", body: JSON.stringify(request) });
      body = await bodyOf(reply);
      status = reply.status;
    } catch (error) {
      if (error instanceof Refusal) throw error;
    }
    if (status === 200) return body;
    if (pause === null || (status && status < 500)) {
      if (!status) throw new Refusal("The gateway cannot be reached. Check your connection, or try again later.");
      throw new Refusal(new TextDecoder().decode(body.subarray(0, MAX_WORDS)) || "The gateway has refused this.");
    }
    await new Promise((resolve) => setTimeout(resolve, pause));
  }
}
