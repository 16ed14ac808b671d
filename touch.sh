#!/bin/bash
# A new machine's first page faults are slow.
for i in $(seq 16); do python3 -c 'import time;b=b"x"*(2<<30);time.sleep(1.5)' & done; wait
