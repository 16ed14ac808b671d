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
    $(".note", row).textContent = noteOn(turn);
    $(".reply", row).textContent = noteOnReply(chat.pendingReplies.find(({ cursor }) => cursor === turn.cursor));
    $(".steps", row).textContent = noteOnSteps(turn);
    $(".retry", row).onclick = once(() => send(turn.content, turn.id));
    $(".discard", row).onclick = once(() => chat.discard(turn.id));
  });
  if (!chat.current && chat.turns.length) actionError = "";
  // After a reload, a reply is known before its turn is.
  const unseen = chat.turns.length ? undefined : chat.pendingReplies.findLast(({ status }) => status !== "lost");
  const notices = { connecting: `Connecting… ${noteOnReply(unseen)}`.trim(), closed: `This conversation can't be opened: ${watchError}` };
  $("#notice").textContent = notices[chat.connection] ?? actionError;
  drawChange($("#change"), unseen);
  $("main").dataset.connection = chat.connection;
  $("#stop").disabled = isStopOnItsWay || !(chat.current || unseen);
  if (isAtEnd) scroller.scrollTop = scroller.scrollHeight;
}

function drawTool(box, turn) {
  const [call, result] = ["tool_call", "tool_result"].map((type) => turn.parts?.find((part) => part.type === type));
  box.hidden = !call;
  if (!call) return;
  $("code", box).textContent = `${call.name}(${JSON.stringify(call.arguments)})${result ? ` → ${result.result}` : ""}`;
  for (const button of box.querySelectorAll("button")) {
    const value = button.value === "true";
    button.disabled = !chat.canReply(turn, value);
    // A reply that fails stays in `chat.pendingReplies`, with its error.
    button.onclick = once(() => chat.reply(turn, value).catch(() => {}));
  }
}

// Offers the other answer in place of an unsent reply whose turn has not loaded.
function drawChange(button, reply) {
  const turn = reply && { id: reply.id, cursor: reply.cursor, wait: { name: reply.name } };
  button.hidden = reply?.status !== "unsent" || !chat.canReply(turn, !reply.value);
  button.textContent = reply?.value ? "Decline" : "Approve";
  button.onclick = once(() => chat.reply(turn, !reply.value).catch(() => {}));
}

function noteOnReply(reply) {
  if (!reply) return "";
  const [what, other] = reply.value ? ["Your approval", "declined"] : ["Your refusal", "approved"];
  return {
    unsent: `${what} has not been sent yet, so you can still change it.`,
    sending: `${what} may have arrived, so this can no longer be ${other}.`,
    unknown: `${what} may have arrived (${reply.error}), so this can no longer be ${other}.`,
    sent: `${what} has arrived.`,
    failed: `${what} did not count: ${reply.error}.`,
    lost: `${what} did not count: ${reply.error}.`,
  }[reply.status];
}

function noteOnSteps({ steps }) {
  const names = steps?.map(({ name, done }) => (done ? name : `${name} (begun, and may have taken effect)`));
  return names ? `Steps that ran: ${names.join(", ")}` : "";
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
