// The chat itself. `Conversation` reconnects and repeats requests, so the page only draws what it has.

import { Conversation } from "/chat/browser.js";

const $ = (selector, parent = document) => parent.querySelector(selector);
location.hash ||= crypto.randomUUID().slice(0, 8);
const name = location.hash.slice(1);
let [watchError, actionError, isStopOnItsWay] = ["", "", false];
const replyErrors = new Map();
const chat = new Conversation(`/chat/${encodeURIComponent(name)}`, draw, {
  onStatus: draw,
  onError: (error) => (watchError = error.message),
  storage: sessionStorage,
});

// By the second click of a double click, another turn or message may be under the pointer.
const once = (action) => (event) => event.detail > 1 || action();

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
    $(".note", row).textContent = noteOnReply(turn) ?? noteOn(turn);
    $(".retry", row).onclick = once(() => send(turn.content, turn.id));
    $(".discard", row).onclick = once(() => chat.discard(turn.id));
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
    button.disabled = chat.pendingReply(turn) !== undefined;
    button.onclick = once(async () => {
      replyErrors.delete(turn.id);
      const value = button.value === "true";
      await chat.reply(turn, value).catch(({ message }) => replyErrors.set(turn.id, { value, message }));
      draw();
    });
  }
}

function noteOnReply(turn) {
  const [pending, failed] = [chat.pendingReply(turn), replyErrors.get(turn.id)];
  if (pending !== undefined) return pending ? "approving…" : "declining…";
  // A reply whose outcome was unknown may have counted after all.
  if (!failed || turn.replies?.approval === failed.value) return undefined;
  return `${noteOn(turn)}. ${failed.value ? "Approving" : "Declining"} failed: ${failed.message}`;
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
$("#stop").onclick = once(async () => {
  [actionError, isStopOnItsWay] = ["", true];
  draw();
  await chat.stop().catch((error) => (actionError = `Stopping failed: ${error.message}`));
  isStopOnItsWay = false;
  draw();
});
addEventListener("hashchange", () => location.hash.slice(1) === name || location.reload());
draw();
