import { createOpenAICompatible } from "@ai-sdk/openai-compatible";

const provider = createOpenAICompatible({
  name: "model",
  baseURL: process.env.MODEL_URL ?? "http://127.0.0.1:11434/v1",
  apiKey: process.env.MODEL_KEY,
  includeUsage: true,
});

export const model = provider(process.env.MODEL ?? "default");
