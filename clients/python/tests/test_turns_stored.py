"""The feed and the standby of an earlier release go on. `stored_standby.py` has recorded them."""

from __future__ import annotations

import subprocess
from pathlib import Path

from cluster import until
from stored_standby import NAMES, stored_node
from test_turns_export import agent, ends, shown
from test_turns_feed import Store, is_consumed
from turns_kit import background

from runnel.turns import Turns


async def test_a_follower_and_a_sink_take_over_from_those_of_38686322(
    tmp_path: Path, clean_loop: None
) -> None:
    archive = Path(__file__).with_name("stored") / "38686322-standby.tar.xz"
    subprocess.run(["tar", "--no-same-owner", "-xf", archive], cwd=tmp_path, check=True)
    async with stored_node(tmp_path / "data") as client, background() as spawn:
        turns, standby = [await Turns.open(client, topic) for topic in ("turns", "standby")]

        async def is_copied() -> bool:
            copies = [await shown(turns, name) == await shown(standby, name) for name in NAMES]
            return all(copies) and await is_consumed(client, "turns", "standby")

        spawn(turns.follow("standby", standby.import_, linger=0))
        spawn(turns.consume("billing", store := Store(), linger=0))
        spawn(turns.serve(agent))
        await until(is_copied)
        copied = ["".join(it["id"] for it in await standby.read(name)) for name in NAMES]
        assert copied == ["123", "3", "", "3", "12", "12"]
        await ends(turns, "ada/untouched", "?")
        await turns.delete("ada/half-deleted")
        await until(is_copied)
        await until(lambda: is_consumed(client, "turns"))
        assert (len(store.of_type("ended")), len(store.of_type("trimmed"))) == (16, 1)
