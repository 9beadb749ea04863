// A worker that checks and decrypts runs of chunks. The page has one for each of a few cores.
import { Refusal, openRun } from "./format.js";

addEventListener("message", ({ data: { job, head, key, first, count, reply } }) => {
  try {
    const bytes = openRun(head, key, first, count, reply);
    postMessage({ job, bytes }, [bytes.buffer]);
  } catch (error) {
    postMessage({ job, failure: error instanceof Refusal ? error.message : `This page has failed: ${error}` });
  }
});
