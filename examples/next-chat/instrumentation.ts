export async function register(): Promise<void> {
  if (process.env.NEXT_RUNTIME === "nodejs") {
    const [{ serve }, { answer }] = await Promise.all([import("runnel-client/next"), import("./answer")]);
    serve(answer, { history: 50 });
  }
}
