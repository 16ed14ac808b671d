// Asking the node. The token goes in a header and never in a cookie, so no other site can have it sent.

export const token = {
  get: () => sessionStorage.getItem("runnel-token"),
  set: (text) => sessionStorage.setItem("runnel-token", text),
  forget: () => sessionStorage.removeItem("runnel-token"),
};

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
