# Open: remainders of late fixes

The authors of these fixes named what each leaves. Each now has a test that is expected to fail, and a row in the README's known issues. No fix was built, for the reasons below.

| From | What is left | Why no small fix is safe |
|---|---|---|
| [721](721-a-log-that-the-leader-has-reclaimed.md) | A leader that reclaims entries and then restarts cannot feed a log-only replica. | Keeping them on disk stops the whole node from reclaiming, just when room is short. |
