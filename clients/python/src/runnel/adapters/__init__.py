"""Backends for other projects' agent frameworks. Each module needs its framework to be installed."""
