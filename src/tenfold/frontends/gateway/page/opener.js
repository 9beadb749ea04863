// A worker that fetches, checks and decrypts runs of chunks. The page has one for each of a few cores.
import { ask, toBase64 } from "./asking.js";
import { Refusal, openRun } from "./format.js";

addEventListener("message", async ({ data: { job, gateway, request, head, key, first, count } }) => {
  try {
    const reply = await ask(gateway, "run", { ...request, version: toBase64(head.id), first, count }, true);
    const bytes = openRun(head, key, first, count, reply);
    postMessage({ job, bytes }, [bytes.buffer]);
  } catch (error) {
    postMessage({ job, failure: error instanceof Refusal ? error.message : `This page has failed: ${error}` });
  }
});
