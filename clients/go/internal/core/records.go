// Generated from crates/client-bridge/src/records.rs, which describes each record. Do not edit.

package core

func (c *Commands) Send(call uint64, madeAt float64, timeout float64, topic []byte, channel []byte, body []byte, headers []byte) {
	c.begin(0)
	c.putU64(call)
	c.putF64(madeAt)
	c.putF64(timeout)
	c.putBytes(topic)
	c.putBytes(channel)
	c.putBytes(body)
	c.putBytes(headers)
	*c = append(*c, topic...)
	*c = append(*c, channel...)
	*c = append(*c, body...)
	*c = append(*c, headers...)
}

func (c *Commands) Commit(call uint64, madeAt float64, timeout float64, hold uint32, life uint64, seq uint64) {
	c.begin(1)
	c.putU64(call)
	c.putF64(madeAt)
	c.putF64(timeout)
	c.putU32(hold)
	c.putU64(life)
	c.putU64(seq)
}

func (c *Commands) Taken(hold uint32) {
	c.begin(2)
	c.putU32(hold)
}

func (c *Commands) Call(call uint64, madeAt float64, timeout float64, request []byte) {
	c.begin(3)
	c.putU64(call)
	c.putF64(madeAt)
	c.putF64(timeout)
	c.putBytes(request)
	*c = append(*c, request...)
}

func (c *Commands) CallHold(call uint64, madeAt float64, timeout float64, hold uint32, request []byte) {
	c.begin(4)
	c.putU64(call)
	c.putF64(madeAt)
	c.putF64(timeout)
	c.putU32(hold)
	c.putBytes(request)
	*c = append(*c, request...)
}

func (c *Commands) Take(hold uint32) {
	c.begin(5)
	c.putU32(hold)
}

func (c *Commands) GiveBack(hold uint32, round uint64, event []byte) {
	c.begin(6)
	c.putU32(hold)
	c.putU64(round)
	c.putBytes(event)
	*c = append(*c, event...)
}

func (c *Commands) Release(hold uint32) {
	c.begin(7)
	c.putU32(hold)
}

func (c *Commands) Refuse(call uint64, topic []byte, channel []byte, error []byte) {
	c.begin(8)
	c.putU64(call)
	c.putBytes(topic)
	c.putBytes(channel)
	c.putBytes(error)
	*c = append(*c, topic...)
	*c = append(*c, channel...)
	*c = append(*c, error...)
}

func (c *Commands) Seen(call uint64) {
	c.begin(9)
	c.putU64(call)
}

func (c *Commands) Dropped(call uint64) {
	c.begin(10)
	c.putU64(call)
}

func (c *Commands) Cancel(call uint64) {
	c.begin(11)
	c.putU64(call)
}

func (c *Commands) Withdraw(call uint64) {
	c.begin(12)
	c.putU64(call)
}

func (c *Commands) Join(member uint64, topic []byte, group []byte, prefix []byte, room uint32, deadline uint32, turn uint32, keepsAlive bool) {
	c.begin(13)
	c.putU64(member)
	c.putBytes(topic)
	c.putBytes(group)
	c.putBytes(prefix)
	c.putU32(room)
	c.putU32(deadline)
	c.putU32(turn)
	c.putBool(keepsAlive)
	*c = append(*c, topic...)
	*c = append(*c, group...)
	*c = append(*c, prefix...)
}

func (c *Commands) TakeLoan(member uint64) {
	c.begin(14)
	c.putU64(member)
}

func (c *Commands) Leave(member uint64) {
	c.begin(15)
	c.putU64(member)
}

func (c *Commands) Locate(topic []byte, channel []byte) {
	c.begin(16)
	c.putBytes(topic)
	c.putBytes(channel)
	*c = append(*c, topic...)
	*c = append(*c, channel...)
}

func (c *Commands) Count() {
	c.begin(17)
}

func (c *Commands) Token(isOk bool, text string) {
	c.begin(18)
	c.putBool(isOk)
	c.putText(text)
	*c = append(*c, text...)
}

func (c *Commands) Connected(connection uint64) {
	c.begin(19)
	c.putU64(connection)
}

func (c *Commands) Received(connection uint64, data []byte) {
	c.begin(20)
	c.putU64(connection)
	c.putBytes(data)
	*c = append(*c, data...)
}

func (c *Commands) Congested(connection uint64, isFull bool) {
	c.begin(21)
	c.putU64(connection)
	c.putBool(isFull)
}

func (c *Commands) Disconnected(connection uint64, cause string) {
	c.begin(22)
	c.putU64(connection)
	c.putText(cause)
	*c = append(*c, cause...)
}

func (c *Commands) Flush() {
	c.begin(23)
}

func (c *Commands) Wake() {
	c.begin(24)
}

func (c *Commands) Start(servers string, client []byte, name string, cluster string, token string, hasProvider bool, timeout float64, window uint32, maxQueuedCalls uint64, maxQueuedBytes uint64, lingers bool, epoch float64, recordedAs string) {
	c.begin(25)
	c.putText(servers)
	c.putBytes(client)
	c.putText(name)
	c.putText(cluster)
	c.putText(token)
	c.putBool(hasProvider)
	c.putF64(timeout)
	c.putU32(window)
	c.putU64(maxQueuedCalls)
	c.putU64(maxQueuedBytes)
	c.putBool(lingers)
	c.putF64(epoch)
	c.putText(recordedAs)
	*c = append(*c, servers...)
	*c = append(*c, client...)
	*c = append(*c, name...)
	*c = append(*c, cluster...)
	*c = append(*c, token...)
	*c = append(*c, recordedAs...)
}

func (c *Commands) Ask(call uint64, timeout float64, address string, node uint32, client []byte, token string, request []byte) {
	c.begin(26)
	c.putU64(call)
	c.putF64(timeout)
	c.putText(address)
	c.putU32(node)
	c.putBytes(client)
	c.putText(token)
	c.putBytes(request)
	*c = append(*c, address...)
	*c = append(*c, client...)
	*c = append(*c, token...)
	*c = append(*c, request...)
}

func (c *Commands) Close() {
	c.begin(27)
}

func (c *Commands) Abort(isForked bool) {
	c.begin(28)
	c.putBool(isForked)
}

func (c *Commands) Room(call uint64, madeAt float64, timeout float64, topic []byte, channel []byte) {
	c.begin(29)
	c.putU64(call)
	c.putF64(madeAt)
	c.putF64(timeout)
	c.putBytes(topic)
	c.putBytes(channel)
	*c = append(*c, topic...)
	*c = append(*c, channel...)
}

func (c *Commands) Turns(call uint64, madeAt float64, time uint64, request []byte) {
	c.begin(30)
	c.putU64(call)
	c.putF64(madeAt)
	c.putU64(time)
	c.putBytes(request)
	*c = append(*c, request...)
}

func (c *Commands) Chunk(attempt uint64, json []byte) {
	c.begin(31)
	c.putU64(attempt)
	c.putBytes(json)
	*c = append(*c, json...)
}

func (c *Commands) Pull(call uint64) {
	c.begin(32)
	c.putU64(call)
}

func (c *Commands) Drain(call uint64, limit float64) {
	c.begin(33)
	c.putU64(call)
	c.putF64(limit)
}

func (c *Commands) CallOff(call uint64) {
	c.begin(34)
	c.putU64(call)
}

func (c *Commands) CommitLazily(call uint64, madeAt float64, timeout float64, hold uint32, life uint64, seq uint64) {
	c.begin(35)
	c.putU64(call)
	c.putF64(madeAt)
	c.putF64(timeout)
	c.putU32(hold)
	c.putU64(life)
	c.putU64(seq)
}

func (c *Commands) Hasten(hold uint32) {
	c.begin(36)
	c.putU32(hold)
}

func (c *Commands) OpenWriter(writer uint64, topic []byte, channel []byte) {
	c.begin(37)
	c.putU64(writer)
	c.putBytes(topic)
	c.putBytes(channel)
	*c = append(*c, topic...)
	*c = append(*c, channel...)
}

func (c *Commands) Put(call uint64, madeAt float64, timeout float64, writer uint64, body []byte, headers []byte) {
	c.begin(38)
	c.putU64(call)
	c.putF64(madeAt)
	c.putF64(timeout)
	c.putU64(writer)
	c.putBytes(body)
	c.putBytes(headers)
	*c = append(*c, body...)
	*c = append(*c, headers...)
}

func (c *Commands) RefusePut(call uint64, writer uint64, error []byte) {
	c.begin(39)
	c.putU64(call)
	c.putU64(writer)
	c.putBytes(error)
	*c = append(*c, error...)
}

func (c *Commands) AwaitWriter(call uint64, writer uint64, untilStored bool) {
	c.begin(40)
	c.putU64(call)
	c.putU64(writer)
	c.putBool(untilStored)
}

func (c *Commands) ReleaseWriter(writer uint64) {
	c.begin(41)
	c.putU64(writer)
}

func (c *Commands) Fetch(call uint64, madeAt float64, timeout float64, request []byte) {
	c.begin(42)
	c.putU64(call)
	c.putF64(madeAt)
	c.putF64(timeout)
	c.putBytes(request)
	*c = append(*c, request...)
}

func (c *Commands) OpenTail(tail uint64, timeout float64, request []byte) {
	c.begin(43)
	c.putU64(tail)
	c.putF64(timeout)
	c.putBytes(request)
	*c = append(*c, request...)
}

func (c *Commands) ContinueTail(tail uint64) {
	c.begin(44)
	c.putU64(tail)
}

func (c *Commands) CloseTail(tail uint64) {
	c.begin(45)
	c.putU64(tail)
}

func (c *Commands) SetFlushInterval(writer uint64, interval float64) {
	c.begin(46)
	c.putU64(writer)
	c.putF64(interval)
}

func (c *Commands) NameTask(task uint64, isStretch bool) {
	c.begin(47)
	c.putU64(task)
	c.putBool(isStretch)
}

// Events handles a batch. Bytes are views of the core's memory, and last until the method returns.
type Events interface {
	OnSent(call uint64, life uint64, seq uint64)
	OnDone(call uint64)
	OnMessage(hold uint32, life uint64, seq uint64, time uint64, round uint64, body []byte, headers []byte)
	OnWrite(connection uint64, data []byte)
	OnPulled(call uint64, data []byte)
	OnFlushWanted()
	OnAlarm(moment float64)
	OnAnswered(call uint64, answer []byte)
	OnUnmet(call uint64, error []byte, appended []byte)
	OnAttached(call uint64, hold uint32, held []byte)
	OnMore(hold uint32)
	OnRevoked(hold uint32)
	OnTook(hold uint32, round uint64, event []byte)
	OnLost(hold uint32, error []byte)
	OnUndone(hold uint32, life uint64, seq uint64)
	OnLendable(member uint64)
	OnLent(member uint64, hold uint32, channel []byte, held []byte)
	OnDismissed(member uint64, error []byte)
	OnLocated(info []byte)
	OnCounted(reconnects uint64, retries uint64, queuedCalls uint64, callsInFlight uint64)
	OnStatus(call uint64, status []byte)
	OnConnect(connection uint64, address string)
	OnDisconnect(connection uint64)
	OnTokenWanted()
	OnRecord(line string)
	OnClosed(error []byte)
	OnReturned(call uint64, json string)
	OnAttemptBegun(call uint64, attempt uint64, turn string)
	OnAttemptIdle(attempt uint64)
	OnAttemptCancelled(attempt uint64)
	OnProblem(call uint64, conversation string, error []byte)
	OnWarning(text string)
	OnCrowded(writer uint64)
	OnStored(writer uint64, count uint64)
	OnItem(life uint64, seq uint64, time uint64, round uint64, body []byte, headers []byte)
	OnTailMessage(tail uint64, life uint64, seq uint64, time uint64, generation uint64, body []byte, headers []byte)
	OnTailPaused(tail uint64)
	OnTailEnded(tail uint64, error []byte)
}

func dispatch(r *reader, to Events) {
	for len(r.rest) > 0 {
		switch r.rest[0] {
		case 0:
			r.begin(25)
			to.OnSent(r.getU64(), r.getU64(), r.getU64())
		case 1:
			r.begin(9)
			to.OnDone(r.getU64())
		case 2:
			r.begin(45)
			to.OnMessage(r.getU32(), r.getU64(), r.getU64(), r.getU64(), r.getU64(), r.getBytes(), r.getBytes())
		case 3:
			r.begin(13)
			to.OnWrite(r.getU64(), r.getBytes())
		case 4:
			r.begin(13)
			to.OnPulled(r.getU64(), r.getBytes())
		case 5:
			r.begin(1)
			to.OnFlushWanted()
		case 6:
			r.begin(9)
			to.OnAlarm(r.getF64())
		case 7:
			r.begin(13)
			to.OnAnswered(r.getU64(), r.getBytes())
		case 8:
			r.begin(17)
			to.OnUnmet(r.getU64(), r.getBytes(), r.getBytes())
		case 9:
			r.begin(17)
			to.OnAttached(r.getU64(), r.getU32(), r.getBytes())
		case 10:
			r.begin(5)
			to.OnMore(r.getU32())
		case 11:
			r.begin(5)
			to.OnRevoked(r.getU32())
		case 12:
			r.begin(17)
			to.OnTook(r.getU32(), r.getU64(), r.getBytes())
		case 13:
			r.begin(9)
			to.OnLost(r.getU32(), r.getBytes())
		case 14:
			r.begin(21)
			to.OnUndone(r.getU32(), r.getU64(), r.getU64())
		case 15:
			r.begin(9)
			to.OnLendable(r.getU64())
		case 16:
			r.begin(21)
			to.OnLent(r.getU64(), r.getU32(), r.getBytes(), r.getBytes())
		case 17:
			r.begin(13)
			to.OnDismissed(r.getU64(), r.getBytes())
		case 18:
			r.begin(5)
			to.OnLocated(r.getBytes())
		case 19:
			r.begin(33)
			to.OnCounted(r.getU64(), r.getU64(), r.getU64(), r.getU64())
		case 20:
			r.begin(13)
			to.OnStatus(r.getU64(), r.getBytes())
		case 21:
			r.begin(13)
			to.OnConnect(r.getU64(), r.getText())
		case 22:
			r.begin(9)
			to.OnDisconnect(r.getU64())
		case 23:
			r.begin(1)
			to.OnTokenWanted()
		case 24:
			r.begin(5)
			to.OnRecord(r.getText())
		case 25:
			r.begin(5)
			to.OnClosed(r.getBytes())
		case 26:
			r.begin(13)
			to.OnReturned(r.getU64(), r.getText())
		case 27:
			r.begin(21)
			to.OnAttemptBegun(r.getU64(), r.getU64(), r.getText())
		case 28:
			r.begin(9)
			to.OnAttemptIdle(r.getU64())
		case 29:
			r.begin(9)
			to.OnAttemptCancelled(r.getU64())
		case 30:
			r.begin(17)
			to.OnProblem(r.getU64(), r.getText(), r.getBytes())
		case 31:
			r.begin(5)
			to.OnWarning(r.getText())
		case 32:
			r.begin(9)
			to.OnCrowded(r.getU64())
		case 33:
			r.begin(17)
			to.OnStored(r.getU64(), r.getU64())
		case 34:
			r.begin(41)
			to.OnItem(r.getU64(), r.getU64(), r.getU64(), r.getU64(), r.getBytes(), r.getBytes())
		case 35:
			r.begin(49)
			to.OnTailMessage(r.getU64(), r.getU64(), r.getU64(), r.getU64(), r.getU64(), r.getBytes(), r.getBytes())
		case 36:
			r.begin(9)
			to.OnTailPaused(r.getU64())
		case 37:
			r.begin(13)
			to.OnTailEnded(r.getU64(), r.getBytes())
		default:
			panic("an event's tag is unknown")
		}
	}
}
