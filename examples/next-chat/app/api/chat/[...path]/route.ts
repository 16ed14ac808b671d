import { routes } from "runnel-client/next";

export const { GET, POST } = routes({ prefix: "/api/chat", authorize: "everybody" });
