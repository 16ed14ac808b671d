# A late `load` makes a store refuse a new session

**How it showed.** A tester of the fixes to turns and adapters found it. A store kept loading a Claude session of 1.5 MB while another store deleted it. Its next `load` gave `None`, but the first message of a new session under that key was refused.
That happened to 29 of 130 such sessions, and to one of 484 small ones. It did not happen in 244 tries in which the earlier loads had ended first.
Nothing wrong is stored, and another `load` frees the key.

**Cause.** A `load` that finds messages always remembers their life. One that began before the deletion can end after the `load` that found the transcript gone, and then undoes its mark.

**Fix.** A store runs the loads of one transcript one at a time, in the order of the calls.

**Test.** `a-late-load-refuses-a-new-session`.

**Cost.** A `load` waits for the same store's earlier loads of that transcript. Appends do not wait for them.
