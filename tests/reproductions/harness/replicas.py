"""Compares a cluster's replicas at the end of a fault run. Clients see only leaders."""

from cluster import Cluster
from verdict import LAST_CHECKS, say

NOT_COMPARED = 4
ATTEMPTS = 3


def end_and_compare(cluster: Cluster) -> None:
    """Kills the nodes of a healed cluster. If any replicas differ, the case ends as a defect."""
    nodes = [node for node in cluster.processes if node not in cluster.down()]
    for _ in range(ATTEMPTS):
        for node in set(nodes) & set(cluster.down()):
            cluster.start(node)
        cluster.comes_to_rest()
        cluster.kill(*nodes)
        compared = cluster.cli("compare", *map(cluster.data, nodes))
        if compared.returncode != NOT_COMPARED:
            break
    said = (compared.stdout + compared.stderr).strip()
    say(said)
    if compared.returncode:
        LAST_CHECKS.append(lambda: [f"The replicas are not shown to be equal: {said.splitlines()[-1]}"])
