// The page appends whatever it is sent, and weeds nothing out. On connecting it says how far it has got.

const SILENCE_MS = 2000;
const RECONNECT_MS = 150;
const STATUS_MS = 300;
const DISPLACED = 4000;

const $ = (selector) => document.querySelector(selector);
location.hash ||= crypto.randomUUID().slice(0, 8);
const conversation = location.hash.slice(1);
// Questions that have not been seen in the conversation yet. They are sent again on each connection.
const outbox = new Map(JSON.parse(sessionStorage.getItem(conversation) ?? "[]"));
const answers = new Map();
let shown = "0-0";
let socket = null;
let holder = null;

function element(tag, className, text = "") {
  return Object.assign(document.createElement(tag), { className, textContent: text });
}

function connect() {
  const mine = (socket = new WebSocket(`ws://${location.host}/conversation`));
  let watchdog = setTimeout(giveUp, SILENCE_MS);
  function giveUp(code) {
    clearTimeout(watchdog);
    mine.onopen = mine.onmessage = mine.onclose = null;
    mine.close();
    holder = null;
    // Two tabs must not take the conversation from each other for ever.
    if (code === DISPLACED && !document.hasFocus()) {
      $("#connection").textContent = "Open in another tab. Click here to go on.";
      addEventListener("focus", connect, { once: true });
    } else {
      $("#connection").textContent = "Reconnecting…";
      setTimeout(connect, RECONNECT_MS);
    }
  }
  mine.onclose = (event) => giveUp(event.code);
  mine.onopen = () => {
    mine.send(JSON.stringify({ conversation, shown }));
    for (const [id, text] of outbox) mine.send(JSON.stringify({ id, text }));
  };
  mine.onmessage = ({ data }) => {
    clearTimeout(watchdog);
    watchdog = setTimeout(giveUp, SILENCE_MS);
    show(JSON.parse(data));
  };
}

function show(event) {
  if (event.kind === "heartbeat") {
    holder = event.agent;
    $("#connection").textContent = `Channel ${conversation}, held by ${holder}`;
    return;
  }
  const scroller = $("#scroller");
  const isAtEnd = scroller.scrollHeight - scroller.scrollTop - scroller.clientHeight < 60;
  shown = event.position;
  if (event.kind === "question") {
    const answer = { text: element("p", "answer"), writers: element("div", "writers"), token: null };
    answers.set(event.id, answer);
    $("#log").append(element("div", "question", event.text), answer.text, answer.writers);
    outbox.delete(event.id);
    saveOutbox();
  } else if (event.kind === "word") {
    showWord(answers.get(event.id), event);
  } else if (event.kind === "end") {
    answers.get(event.id).text.classList.add("done");
  }
  if (isAtEnd) scroller.scrollTop = scroller.scrollHeight;
}

function showWord(answer, { agent, token, text }) {
  if (token !== answer.token) {
    const run = element("span", "");
    const name = element("b", "", agent);
    run.dataset.agent = name.dataset.agent = agent;
    answer.text.append(run);
    answer.writers.append(answer.token === null ? "Stand-in model, on " : ", resumed on ", name);
    answer.token = token;
  }
  answer.text.lastChild.append(text);
}

function saveOutbox() {
  sessionStorage.setItem(conversation, JSON.stringify([...outbox]));
  $("#outbox").replaceChildren(...[...outbox.values()].map((text) => element("div", "question", text)));
}

function rowOf(name) {
  if (!document.getElementById(name)) {
    const row = $("#process").content.firstElementChild.cloneNode(true);
    row.id = row.dataset.agent = row.querySelector("b").textContent = name;
    for (const button of row.querySelectorAll("button")) {
      button.onclick = () => fetch(`/${button.value}/${name}`, { method: "POST" });
    }
    $(name.startsWith("agent") ? "#agents" : "#brokers").append(row);
  }
  return document.getElementById(name);
}

async function showStatus() {
  try {
    const { leader, states } = await (await fetch(`/status?${new URLSearchParams({ conversation })}`)).json();
    for (const [name, state] of Object.entries(states)) {
      const row = rowOf(name);
      const role = state === "up" && { [leader]: "leads this chat", [holder]: "holds this chat" }[name];
      row.dataset.state = state;
      row.classList.toggle("active", Boolean(role));
      row.querySelector("span").textContent = role || state;
      for (const button of row.querySelectorAll("button")) button.disabled = state !== "up";
    }
  } catch {
    $("#connection").textContent = "The example has been stopped.";
  }
  setTimeout(showStatus, STATUS_MS);
}

$("form").onsubmit = (event) => {
  event.preventDefault();
  const question = { id: crypto.randomUUID(), text: $("input").value };
  $("input").value = "";
  outbox.set(question.id, question.text);
  saveOutbox();
  $("#scroller").scrollTop = $("#scroller").scrollHeight;
  if (socket.readyState === WebSocket.OPEN) socket.send(JSON.stringify(question));
};
addEventListener("hashchange", () => location.hash.slice(1) === conversation || location.reload());

saveOutbox();
connect();
showStatus();
