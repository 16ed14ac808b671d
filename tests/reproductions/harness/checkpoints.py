"""Has nodes without TLS take a checkpoint, by the first step of a backup."""

import os
import socket
import time

from cluster import PORT, Cluster, ip
from wire import frame, pb

from runnel.wire.cluster_pb2 import BackupStep


def ask_for_checkpoints(cluster: Cluster) -> None:
    hello = pb.Request(hello=pb.Hello(client=os.urandom(16)))
    prepare = pb.Request(backup_step=BackupStep(id=1, kind=BackupStep.PREPARE))
    for node in set(cluster.processes) - set(cluster.down()):
        with socket.socket() as connection:
            if connection.connect_ex((ip(node), PORT)) == 0:
                connection.sendall(b"RUNNELC\x02" + frame([hello]) + frame([prepare]))
                time.sleep(0.05)
