// Asking the node. The token goes in a header and never in a cookie, so no other site can have it sent.

export const token = {
  get: () => sessionStorage.getItem("runnel-token"),
  set: (text) => sessionStorage.setItem("runnel-token", text),
  forget: () => sessionStorage.removeItem("runnel-token"),
};

/** A node accepts no longer token than this. */
const MAX_TOKEN_LENGTH = 8192;

/** The token in a pasted text, without the line breaks and invisible marks that pasting adds, or why there is none. */
export function parseToken(pasted) {
  const text = pasted.replace(/[\s\p{Cf}]/gu, "");
  if (!text) return { flaw: "That is only blank space. Paste a token." };
  // A header can hold nothing else.
  if (/[^!-~]/.test(text)) return { flaw: "That is not a token, which has only ASCII letters, digits and punctuation." };
  if (text.length > MAX_TOKEN_LENGTH) return { flaw: `That is too long. A token has at most ${MAX_TOKEN_LENGTH} characters.` };
  return { text };
}

const PATIENCE = 15_000;

async function ask(path, options) {
  const headers = { "Runnel-Console": "1", "Content-Type": "application/json" };
  if (token.get()) headers.Authorization = `Bearer ${token.get()}`;
  const response = await fetch(`api/${path}`, { headers, signal: AbortSignal.timeout(PATIENCE), ...options });
  const answer = await response.json().catch(() => ({ error: `the answer was ${response.status}` }));
  if (answer.error) throw Object.assign(new Error(answer.error), { status: response.status });
  return answer;
}

export const get = (path, query = {}) => ask(`${path}?${new URLSearchParams(query)}`);
export const post = (path, body) => ask(path, { method: "POST", body: JSON.stringify(body) });
