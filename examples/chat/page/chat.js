// The chat itself. `Conversation` reconnects and repeats requests, so the page only draws what it has.

import { Conversation } from "/chat/browser.js";

const $ = (selector, parent = document) => parent.querySelector(selector);
location.hash ||= crypto.randomUUID().slice(0, 8);
const name = location.hash.slice(1);
let [watchError, actionError, isStopOnItsWay] = ["", "", false];
const chat = new Conversation(`/chat/${encodeURIComponent(name)}`, draw, {
  onStatus: draw,
  onError: (error) => (watchError = error.message),
  storage: sessionStorage,
});

function draw() {
  const [log, scroller, rows] = [$("#log"), $("#scroller"), [...chat.turns, ...chat.pending]];
  const isAtEnd = scroller.scrollHeight - scroller.scrollTop - scroller.clientHeight < 60;
  while (log.children.length > rows.length) log.lastChild.remove();
  rows.forEach((turn, index) => {
    const row = log.children[index] ?? log.appendChild($("#turn").content.firstElementChild.cloneNode(true));
    row.dataset.status = turn.error && !turn.cursor ? "unsent" : turn.stopping ? "stopping" : turn.suspended ? "suspended" : turn.status;
    $(".question", row).textContent = turn.content;
    $(".answer", row).textContent = turn.text ?? "";
    drawTool($(".tool", row), turn);
    $(".note", row).textContent = noteOn(turn);
    $(".retry", row).onclick = () => send(turn.content, turn.id);
    $(".discard", row).onclick = () => chat.discard(turn.id);
  });
  if (!chat.current) actionError = "";
  const notices = { connecting: "Connecting…", closed: `This conversation can't be opened: ${watchError}` };
  $("#notice").textContent = notices[chat.connection] ?? actionError;
  $("main").dataset.connection = chat.connection;
  $("#stop").disabled = isStopOnItsWay || !chat.current;
  if (isAtEnd) scroller.scrollTop = scroller.scrollHeight;
}

function drawTool(box, turn) {
  const [call, result] = ["tool_call", "tool_result"].map((type) => turn.parts?.find((part) => part.type === type));
  box.hidden = !call;
  if (!call) return;
  $("code", box).textContent = `${call.name}(${JSON.stringify(call.arguments)})${result ? ` → ${result.result}` : ""}`;
  for (const button of box.querySelectorAll("button")) {
    button.onclick = async () => {
      actionError = "";
      await chat.reply(turn, button.value === "true").catch((error) => (actionError = `Replying failed: ${error.message}`));
      draw();
    };
  }
}

function noteOn({ status, resumed, until, stopping, suspended, error, cursor, attempt, replies }) {
  if (error) return cursor ? `failed: ${error.message}` : `Sending failed: ${error}`;
  if (stopping) return suspended ? "stopping, once an operator's suspension ends" : "stopping";
  if (suspended) return "suspended by an operator";
  if (status === "waiting") return "waiting for your approval, on no server";
  if (until) return `postponed until ${new Date(until).toLocaleTimeString()}`;
  // A reply begins a new attempt too.
  return resumed && attempt > 1 + Object.keys(replies).length ? `${status}, ${resumed} by another server` : status;
}

function send(content, id) {
  // A message that fails stays in `chat.pending`, with its error.
  chat.send(content, id).catch(() => {});
}

$("form").onsubmit = (event) => {
  event.preventDefault();
  if (!$("input").value.trim()) return;
  send($("input").value);
  $("input").value = "";
  $("#scroller").scrollTop = $("#scroller").scrollHeight;
};
$("#stop").onclick = async (event) => {
  // The second click of a double click would stop the next turn.
  if (event.detail > 1) return;
  [actionError, isStopOnItsWay] = ["", true];
  draw();
  await chat.stop().catch((error) => (actionError = `Stopping failed: ${error.message}`));
  isStopOnItsWay = false;
  draw();
};
addEventListener("hashchange", () => location.hash.slice(1) === name || location.reload());
draw();
