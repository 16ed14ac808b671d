// The panel that shows the processes, and kills, freezes or deploys them. A real application has nothing like it.

const STATUS_MS = 300;

const $ = (selector) => document.querySelector(selector);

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
    const query = new URLSearchParams({ conversation: location.hash.slice(1) });
    const { leader, holder, states } = await (await fetch(`/status?${query}`)).json();
    for (const [name, state] of Object.entries(states)) {
      const row = rowOf(name);
      const role = state === "up" && { [leader]: "leads this chat", [holder]: "is answering" }[name];
      row.dataset.state = state;
      row.classList.toggle("active", Boolean(role));
      row.querySelector("span").textContent = role || state;
      for (const button of row.querySelectorAll("button")) button.disabled = state !== "up";
    }
    $("#connection").textContent = "";
  } catch {
    $("#connection").textContent = "Reconnecting to the example…";
  }
  setTimeout(showStatus, STATUS_MS);
}

showStatus();
