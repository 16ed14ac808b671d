"""The fixtures that pytest finds through this package's entry point."""

from __future__ import annotations

from collections.abc import Iterator

import pytest

from .testing import LocalCluster


@pytest.fixture(scope="session")
def runnel_cluster() -> Iterator[LocalCluster]:
    """A cluster of three Runnel nodes, which all tests of the session share. Connect to its `servers`."""
    with LocalCluster() as cluster:
        yield cluster


@pytest.fixture
def fresh_runnel_cluster() -> Iterator[LocalCluster]:
    """An empty cluster of three Runnel nodes for one test, which may kill or pause them."""
    with LocalCluster() as cluster:
        yield cluster
