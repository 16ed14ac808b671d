// The chat itself. `Conversation` reconnects and repeats requests, so the page only draws the turns.

import { Conversation } from "/chat/browser.js";

const $ = (selector, parent = document) => parent.querySelector(selector);
location.hash ||= crypto.randomUUID().slice(0, 8);
const name = location.hash.slice(1);
const chat = new Conversation(`/chat/${encodeURIComponent(name)}`, draw);

function draw(turns) {
  const [log, scroller] = [$("#log"), $("#scroller")];
  const isAtEnd = scroller.scrollHeight - scroller.scrollTop - scroller.clientHeight < 60;
  while (log.children.length > turns.length) log.lastChild.remove();
  turns.forEach((turn, index) => {
    const row = log.children[index] ?? log.appendChild($("#turn").content.firstElementChild.cloneNode(true));
    row.dataset.status = turn.status;
    $(".question", row).textContent = turn.content;
    $(".answer", row).textContent = turn.text;
    $(".note", row).textContent = noteOn(turn);
  });
  $("#stop").disabled = !chat.current;
  if (isAtEnd) scroller.scrollTop = scroller.scrollHeight;
}

function noteOn({ status, resumed, until }) {
  if (until) return `postponed until ${new Date(until).toLocaleTimeString()}`;
  return resumed ? `${status}, ${resumed} by another server` : status;
}

function showError(error) {
  $("#connection").textContent = error.message;
}

$("form").onsubmit = (event) => {
  event.preventDefault();
  chat.send($("input").value).catch(showError);
  $("input").value = "";
  $("#scroller").scrollTop = $("#scroller").scrollHeight;
};
$("#stop").onclick = () => chat.stop().catch(showError);
addEventListener("hashchange", () => location.hash.slice(1) === name || location.reload());
