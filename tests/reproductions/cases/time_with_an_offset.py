"""The command line drops the offset of a time that has fractions of a second, and takes the time for UTC."""
import datetime, json
from operator_steps import founded_by_init
from verdict import judge, require, say

cluster = founded_by_init(3, shards=3)
start = datetime.datetime.now(datetime.timezone.utc).replace(microsecond=250_000) - datetime.timedelta(minutes=1)
end = start + datetime.timedelta(minutes=10)
cluster.cli("send", "chat", "hello", check=True)


def try_zone(hours):
    """Gives the wrong answers to times that are written in that zone. To refuse one as wrong usage is right too."""
    zone, wrong = datetime.timezone(datetime.timedelta(hours=hours)), []
    since, until = start.astimezone(zone).isoformat(), end.astimezone(zone).isoformat()
    read = cluster.cli("read", "chat", "--since", since, "--raw")
    say(f"read --since {since}: status {read.returncode}, {read.stdout!r}")
    if read.returncode != 2 and read.stdout != "hello\n":
        wrong.append("a read since a minute ago left out a new message")
    suspend = cluster.cli("channel", "suspend", "chat", "--until", until, "--json")
    say(f"suspend --until {until}: status {suspend.returncode}, {suspend.stdout.strip()}")
    if suspend.returncode != 2:
        late = json.loads(suspend.stdout)["paused"]["suspended_until"] / 1000 - end.timestamp()
        if abs(late) > 1:
            wrong.append(f"a suspension ends {late:.0f} s late")
    return wrong


require(not try_zone(0), "Times in UTC were not understood.")
wrong = try_zone(2)
judge(not wrong, f"With times that end in +02:00, {' and '.join(wrong) or 'no answer was wrong'}.")
