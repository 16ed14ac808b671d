import Link from "next/link";

export default function Home() {
  return ["first", "second"].map((id) => (
    <p key={id}>
      <Link href={`/${id}`}>The {id} chat</Link>
    </p>
  ));
}
