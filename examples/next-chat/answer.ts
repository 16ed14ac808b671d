import { tool } from "ai";
import { run } from "runnel-client/ai-sdk";
import type { Turn } from "runnel-client/turns";
import { z } from "zod";

import { model } from "./model";

export function answer(turn: Turn) {
  const refund = tool({
    description: "Refunds an order.",
    inputSchema: z.object({ order: z.number() }),
    execute({ order }, { toolCallId }) {
      // Give this key to your payment provider as the idempotency key.
      console.log("refunding", order, turn.key(toolCallId));
      return { receipt: `receipt-${order}` };
    },
  });
  return run(turn, { model, tools: { refund }, toolApproval: { refund: "user-approval" } });
}
