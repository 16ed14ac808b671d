import Link from "next/link";

import { Chat } from "../chat";

export default async function Page({ params }: { params: Promise<{ id: string }> }) {
  const { id } = await params;
  return (
    <>
      <Link href="/">All chats</Link>
      <Chat id={id} />
    </>
  );
}
