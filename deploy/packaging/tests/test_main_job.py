"""Runs wherever the client has been installed, with the installed program or the one in $RUNNEL."""

import runnel.blocking
from runnel.testing import LocalCluster

PATIENCE = 60


def test_another_server_resumes_after_the_last_commit_although_the_leader_has_died(
    fresh_runnel_cluster: LocalCluster,
) -> None:
    cluster = fresh_runnel_cluster
    with runnel.blocking.Client(cluster.servers, timeout=PATIENCE) as first:
        with first.attach("chat") as hold:
            first.send("chat", "one")
            first.send("chat", "two")
            message = hold.next(timeout=PATIENCE)
            assert message.text == "one"
            hold.commit(message)
        cluster.kill(first.inspect("chat").location.leader)
    with runnel.blocking.Client(cluster.servers, timeout=PATIENCE) as second, second.attach("chat") as hold:
        assert hold.next(timeout=PATIENCE).text == "two"
