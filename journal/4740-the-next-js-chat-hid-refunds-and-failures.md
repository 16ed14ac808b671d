# 4740. The Next.js chat hid refunds and failures

**Found by** an independent test. A refund that had run was not shown, and Regenerate offered it again without a word. Failed and stopped answers looked whole, and a chat without a cluster looked empty. It could hardly be read on a phone, and its README's demonstration looked broken.

**Cause.** The page drew only text and open approvals. The hook gave no replaced answers, and no `conversation`, although the guide said so.

**Fix.** It draws every call with its outcome, the calls of replaced answers, each answer's status and the connection. It has a style sheet, and sends no empty message.

**Cost.** None.

**Tests.** `examples/next-chat/tests/app.test.ts`.
