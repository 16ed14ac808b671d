"""An audit of Runnel from the outside, written from its documents alone. See ../README.md."""
