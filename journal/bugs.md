# Bugs

Each of these entries says how one bug showed, what caused it, how it was fixed and which test shows it.

- [430](430-a-copy-from-before-a-node-was-given-up.md) An old disk passed the witnesses of a node that had missed being given up.
- [431](431-a-worker-that-was-already-back.md) A pool worker that had already reconnected was taken for dead.
- [380](380-an-open-turn-lost-its-text.md) A turn that stayed open for an hour without a worker lost the text that readers had seen.
- [381](381-an-adapters-topic-expired.md) The adapters wrote to topics that expired their data.
- [382](382-the-page-was-told-the-wrong-outcome.md) The browser's module reported a stored message as rejected, and a dropped message or stop as done.
- [383](383-a-conversation-that-no-server-could-hold.md) One user's messages could exhaust a turns server's memory, or make their conversation unreadable.
- [384](384-a-stop-that-no-worker-saw.md) A stop did nothing to a parked or postponed turn, and a long answer could block a topic with small messages.
- [311](311-a-follow-returned-expired-messages.md) A follow that went on returned messages that had expired or been deleted.
- [310](310-a-change-of-topics-waits-for-every-shard.md) A change of topics was answered before every shard had it, and messages were lost under the old settings.
- [312](312-a-snapshot-restored-twice.md) A snapshot that was restored twice gave out the same lives again, and running clients were refused for good.
- [345](345-room-is-counted-when-it-is-promised.md) Calls on full disks spent the room that deletes and merges need.
- [346](346-a-pinned-log.md) Entries that a replica could not apply kept the log until the disk was full.
- [347](347-a-move-that-never-ended.md) A move under load copied its shard again and again on a half empty disk.
- [348](348-a-transfer-waited-with-room.md) A transfer that had not fitted waited 10 s although room had come.
- [349](349-a-bad-sector-in-a-new-table.md) A bad sector in a table that had just been written stopped the node.
- [400](400-strangers-took-all-files.md) Strangers on both ports could take all of a node's open files.
- [401](401-unfinished-https-handshakes.md) Unfinished HTTPS handshakes took memory without a useful bound.
- [402](402-limits-only-for-each-connection.md) One token multiplied every limit by opening more connections.
- [403](403-stale-turns.md) A ready set grew without bound with the turns of follows that had ended.
- [404](404-blocked-log-pipe.md) A log that nobody read froze the node.
- [405](405-prefetch-took-a-hold.md) Another site's prefetch took a hold.
- [406](406-expiry-in-milliseconds.md) A token whose expiry was in milliseconds never expired.
- [407](407-reasons-shown-to-watchers.md) A token that may only watch saw the reasons of failures.
- [408](408-npx-ran-a-stranger.md) The README's command could run a stranger's package.
- [432](432-a-death-behind-a-relay.md) A pool worker's death behind a relay was never counted.
- [433](433-a-slow-worker-s-attempts.md) A living worker's slow reconnects parked its channel.
- [434](434-isolated-channels-in-the-way.md) Isolated channels kept a pool from lending any other.
- [560](560-a-message-that-froze-the-fleet.md) A message that blocked its handler froze server after server, and was never parked.
- [561](561-isolated-turns-stood-still.md) After two crashes and no poison, half of the answers stood still.
- [562](562-poison-parked-a-bystander.md) Several poison messages parked a harmless job.
- [563](563-a-verdict-lost-in-a-failover.md) A slow worker's attempt stayed counted if its shard changed leader.
- [564](564-a-death-in-the-middle-of-a-frame.md) Behind a relay, a worker that died in the middle of a frame cost no attempt.
- [435](435-a-timely-extend.md) A loan was recalled although its `extend` had come in time.
- [385](385-turns-deadlocked-at-an-unread-limit.md) At a limit on what is unread, no turn could start, so none could make room.
- [460](460-a-borrower-passed-every-limit.md) That fix let any client with a loan pass the limits on what is unread without bound.
- [461](461-cluster-wait-misjudged-a-token.md) `cluster wait` gave up on a good token that one node refused, and not on a bad one beside a frozen node.
- [462](462-python-3-10-still-skipped-messages.md) On Python 3.10 a signal could still make a blocking hold skip a message.
- [463](463-the-audit-planted-a-violation-that-was-none.md) The audit could fail by chance, on a planted violation that was none.
- [464](464-the-attack-on-the-clients-and-turns.md) What an independent attack on the fixes to the clients and to turns tried and found.
- [360](360-refusals-that-nobody-saw.md) Sends were dropped without a word behind a refusal that nobody had looked at.
- [361](361-an-interrupted-wait-skipped-a-message.md) A signal made Python's blocking `next` skip a message, and a cancelled wait ended `tail` as if the channel had closed.
- [362](362-a-refused-detach-ended-the-hold.md) A detach that Python refused on the spot ended the hold in the library only.
- [363](363-event-loops-that-stopped-the-client.md) A busy default executor, or eager tasks, stopped the Python client for good.
- [364](364-exceptions-that-escaped-a-pool.md) A Python handler's `StopIteration` hung its pool, and its `CancelledError` counted no attempt.
- [365](365-offers-that-were-never-answered.md) After a long upload, a Python or TypeScript worker was lent nothing more.
- [366](366-a-slow-frame-looked-like-a-dead-node.md) A message that took more than 4 s to upload never arrived.
- [367](367-one-node-shut-a-client-out.md) A new client gave up on a good token because the first node that it asked refused it.
- [368](368-too-many-attempts-at-once.md) A cluster that fell silent cost each client seven sockets a node.
- [436](436-an-overrun-that-looked-ordinary.md) After a reconnect, an overrun was reported as a loan's ordinary end.
- [437](437-a-pledge-that-outlasted-an-index.md) A node that had replaced its index waited for a witness because of a pledge that nothing relied on.
- [300](300-damage-to-the-last-batch.md) Damage to the last batch passed for a torn write, and lost an acknowledged message.
- [301](301-bytes-that-imitate-structure.md) A message's body could pass for a log header, and a channel's name for the end of a table.
- [302](302-older-data-taken-for-damage.md) Formats changed under the same version, and what could not be read was taken for damage.
- [303](303-set-aside-data-deleted-after-a-salvage.md) A node deleted what it had set aside after a salvage, although that could be the only copy.
- [304](304-public-data-files.md) Every user of the machine could read the data files.
- [305](305-a-learner-that-could-not-make-room.md) A learner that needed a second transfer could not make room while a voter was down.
- [480](480-set-aside-data-beside-one-copy.md) Set-aside data was deleted although only one other node had the data, or none.
- [481](481-a-new-log-went-missing.md) A kill and then a power cut made a new log look damaged. Also what else was tried against 300 to 304.
- [313](313-a-late-fail-after-a-skip.md) A late `fail` counted against the message after a skipped one.
- [570](570-a-late-fail-without-a-round.md) It still did if it named no round.
- [571](571-a-timely-commit-and-a-paused-leader.md) A leader that was paused refused a loan's commit that had been made in time.
- [572](572-each-watcher-held-its-own-copy.md) Each watcher of a conversation held its own copy of it, so one user could exhaust a turns server's memory.
- [573](573-turns-and-their-headroom-again.md) Open: why turns still wait once their headroom above a limit is used up.
- [574](574-a-test-awaited-a-release-that-was-not-due.md) A test of the Python client timed out on a busy machine, because it awaited a `release` that was not due.
- [314](314-two-lost-nodes-could-not-be-removed.md) Without healing, two lost nodes that were witnesses for each other could not be removed.
- [315](315-a-replaced-machine-woke.md) A machine that woke after it was replaced made its replacement discard its data again and again.
- [320](320-replicas-disagreed-on-a-limit.md) A rebuilt replica acknowledged sends that the other replicas refused.
- [321](321-many-settings-stalled-every-shard.md) Hundreds of changes of one topic's settings stalled every other topic.
- [322](322-invisible-leases.md) Leases on names that did not exist filled the disks, and were neither counted nor listed.
- [323](323-expired-channels-still-counted.md) Long suspensions made expired channels count towards `max_channels` for hours.
- [324](324-one-stream-filled-the-disks.md) No setting could keep one stream from filling the disks.
- [409](409-many-subjects-filled-a-shard.md) A few dozen subjects locked new clients out of a shard.
- [410](410-one-subject-took-all-places.md) One subject could take all room for bodies, live reads, pools or waiting follows.
- [411](411-frames-that-stalled-a-node.md) A few frames stalled nodes for seconds.
- [412](412-trace-context-multiplied.md) A trace context multiplied an upload by 364 on each disk.
- [413](413-listed-readers-each-followed.md) Live readers of listed messages each fetched their own copy.
- [490](490-large-reads-piled-up.md) Large reads piled up faster than the engine took them.
- [491](491-slow-readers-were-closed.md) The limit on unread answers closed honest readers.
- [492](492-one-subject-took-all-connections.md) One subject could take all of a node's connections.
- [493](493-the-attack-on-the-bounds.md) The attack on the bounds, and two queues that were not counted.
- [600](600-one-subject-filled-the-disks.md) One subject filled the disks for everybody, in a topic without limits.
- [601](601-arrays-of-tiny-elements.md) Arrays of tiny elements took 33 times their size, and stalled nodes.
- [602](602-eras-piled-up.md) Eras piled up. They are now forgotten after a recount.
- [603](603-a-leased-name-could-not-be-deleted.md) A name that had only a lease could not be deleted.
- [604](604-large-reads-delayed-others.md) One subject's large reads delayed everybody's reads from disk.
- [605](605-socket-buffers-were-not-counted.md) The system kept megabytes for each client that did not read.
- [606](606-the-store-ran-out-of-files.md) Under a low limit on open files, reads could stop a node.
- [660](660-the-share-refused-a-steady-load.md) A subject's share refused a steady load on a well-filled disk.
- [661](661-status-hid-the-share.md) Status was healthy while the share refused every send.
- [662](662-reasons-filled-the-disks.md) The reasons of `fail` filled the disks past the share.
- [663](663-queued-reads-moved-the-leaders.md) One token's reads made a node hand over all its shards.
- [664](664-the-attack-on-the-shares.md) The attack on the shares, and the check of the changed tests.
- [665](665-a-delete-gave-no-share-back.md) With shares, a delete made no room.
- [330](330-a-drifting-clock.md) One drifting clock ended suspensions early.
- [331](331-tokens-and-a-wrong-clock.md) One wrong clock refused good tokens.
- [332](332-no-clock-over-slow-links.md) Over slow links, nodes could not connect or learn the time.
- [333](333-a-hung-leader-stayed.md) A leader with a hung disk kept its shards for good.
- [334](334-hanging-reads.md) A leader whose reads hung kept its shards.
- [335](335-timers-and-slow-majorities.md) A majority with slow links or a slow disk did not serve.
- [438](438-a-witness-that-returns-too-late.md) Open: why two nodes must wait when the third fails just as one of them returns.
- [521](521-two-answers-to-a-fail-after-a-delete.md) A `fail` after a delete had two answers.
- [470](470-the-first-of-two-relays-failed.md) The failure of the first of two relays counted as a worker's death.
- [471](471-a-deposed-leader-denied-a-new-topic.md) A deposed leader denied a topic whose creation had been answered.
- [472](472-a-restored-node-passed-for-a-majority.md) A restored node passed for a majority, and the salvage left it waiting.
- [473](473-the-attack-on-topics-witnesses-and-pools.md) The attack on the fixes to topics, salvage, witnesses and pools, and a late `fail` that still counts.
- [500](500-the-attack-on-limits-and-clocks.md) A delete ended a lease, connections outlived their tokens under a stopped wall clock, and a lease let an attach past a limit.
- [510](510-a-busy-host-kept-disks-full.md) A busy host starved the threads that give a full disk its room back.
- [513](513-the-attack-on-full-disks.md) The attack that found that a flood of new sessions took the room that deletes need.
- [580](580-set-aside-data-of-unknown-origin.md) Set-aside data was deleted although nothing showed that it was this cluster's.
- [581](581-a-restored-identity-stayed-public.md) An identity that was restored with a wide mode stayed readable by everybody.
- [582](582-sessions-took-the-last-room.md) A flood of new sessions took the room that deletes need.
- [583](583-the-leaders-own-commands.md) Recalls of loans and other entries of the leader's own were not counted against a full disk.
- [584](584-the-ration-had-no-queue.md) On full disks, the same consumers could be refused again and again.
- [585](585-a-replica-without-room-on-full-disks.md) While all disks were full, a replica that needed a transfer never got one.
- [586](586-a-full-node-restarted.md) Commits stopped if a full node restarted just as another failed. With both survivors restarted, that is still open.
- [587](587-two-waits-for-room.md) Open: a log-only replica's limit stops commits, and a move repeats if its sender cannot keep the log.
- [588](588-garbage-kept-a-disk-nearly-full.md) Unmerged tables and an unfinished segment kept a disk nearly full after a delete.
- [511](511-readers-kept-a-delete-out.md) On full disks, readers kept a delete out.
- [512](512-reads-over-http-without-headroom.md) Reads over HTTP were refused when the disks had room only for deletes.
- [439](439-a-late-suspension-between-two-clocks.md) A gaining clock lengthened suspensions while the third node was down.
- [540](540-a-drifting-clock-during-a-leap.md) A drifting clock was followed while all clocks had leapt.
- [550](550-spans-counted-from-a-time-that-lagged.md) Streams, leases and back-offs ended early when the log's time had lagged.
- [551](551-a-third-witness-between-two-clocks.md) A drifting wall clock counted as much as a steady one while the third node was down.
- [552](552-a-leap-took-the-votes-away.md) A drifting clock was followed while other clocks had leapt.
- [553](553-two-clocks-that-nothing-tells-apart.md) Open: things end late if a node's two clocks drift together while the third node is down. No fix is possible.
- [554](554-a-runaway-time-passed-on.md) A node whose two clocks had run away passed its time to a peer that restarted.
- [555](555-serving-between-two-clocks-after-a-reboot.md) Two nodes that rebooted with clocks some seconds apart never served. Larger differences are open.
- [680](680-a-jump-renewed-a-lease-for-an-hour.md) A jump of both clocks of a leader renewed a lease for an hour.
- [681](681-slow-links-hid-a-clock-that-lost.md) Over slow links, a clock that had lost time ended suspensions early.
- [682](682-three-ways-round-the-check-of-the-time.md) A short jump, a restart beside a drifting node and a late seal each made things end early.
- [683](683-what-slow-links-cannot-tell.md) Open: over slow links, times can be out by as much as a link's delay. No fix is possible.
- [684](684-the-attack-on-the-fixes-to-clocks.md) What else was tried against the fixes to clocks, and whether their tests stayed as strict.
- [440](440-what-the-fixes-cost.md) What the fixes cost in speed, as far as that has been measured.
- [441](441-a-deposed-leader-took-a-holder-back.md) A deposed leader told a displaced holder that its token was still good.
- [610](610-two-runs-without-a-verdict.md) Two faults of the check gave no verdict, and fault tests could miss a node's crash.
- [611](611-round-trips-of-two-seconds.md) Open: round trips of two seconds stop shards.
- [612](612-a-reboot-with-a-wrong-clock.md) Open: two nodes that reboot while the third is down wait for their clocks to agree.
- [613](613-inspect-hides-the-holder.md) After a handover, `inspect` said that nobody held a channel.
- [620](620-a-stop-just-before-the-parking.md) A stop that came just before the parking left the conversation parked.
- [621](621-a-handler-let-go-of-its-loan.md) A pool handler that let go of its loan while it raised got its message again without end, and no attempt was counted.
- [622](622-a-page-s-large-message-and-cut-receipt.md) A page could not send a large message over a slow link, and took a receipt that was cut short for a refusal.
- [623](623-adapters-in-a-topic-with-other-settings.md) The adapters gave partial data after a topic's history had been shortened, and failed in a topic with small messages.
- [624](624-a-silent-handler-s-output-expired.md) A turn whose handler was silent for longer than the output topic's `idle` was started again for ever.
- [614](614-sends-fill-a-log-only-replica.md) Sends that were under way when a node died used up the room of log-only replicas. See 690.
- [690](690-room-for-log-only-replicas.md) Log-only replicas get the reserve, and sends leave some of it for calls. Open: a burst that does not fit stops its own shard.
- [691](691-the-limit-of-log-only-replicas.md) Open: without its limit in memory, a log-only replica would still stop at the end of its disk.
- [625](625-a-deeply-nested-task.md) One deeply nested A2A task made itself and its owner's list unreadable.
- [626](626-a-skipped-turn-stayed-queued.md) A turn that was skipped before it had started stayed queued, and kept its conversation busy.
- [627](627-a-deposed-leader-refused-a-ttl.md) A deposed leader refused a ttl by an `idle` that had been made longer.
- [628](628-the-search-for-siblings.md) What else was tried against the fixes to clients, turns and HTTP.
- [630](630-each-open-repeated-every-acquittal.md) One frame of `Open`s made a node log gigabytes.
- [631](631-a-woken-server-took-its-freeze-back.md) A server that woke from a freeze took its own verdict back.
- [632](632-living-servers-taken-for-frozen.md) Living servers were taken for frozen.
- [633](633-the-attack-on-verdicts-loans-and-watchers.md) What else was tried against verdicts, loans and watchers, and whether their tests stayed as strict.
- [634](634-a-fail-refused-after-a-parking.md) After a parked message was skipped, a lease could not fail the next.
- [635](635-a-second-late-commit-excused-the-first.md) A paused leader accepted a late commit if another was pipelined behind it.
- [640](640-a-cut-parked-a-turn.md) A cut during a last attempt parked the turn for good.
- [641](641-an-open-left-before-the-freeze-was-noticed.md) A server that woke to a new leader took its freeze back.
- [642](642-a-stale-verdict-outlasted-a-resume.md) A death that `resume` had cleared was taken back from later ones.
- [643](643-a-late-answer-silenced-a-server.md) A Python server whose `extend` was answered late was taken for frozen, for good.
- [644](644-each-late-extend-searched-the-verdicts.md) Each of a flood of refused `extend`s searched all verdicts, and logged an acquittal.
- [645](645-a-bystander-shares-a-third-death.md) Open: with too few servers, a harmless turn shares a third death with a poison message.
- [646](646-a-second-attack-on-verdicts.md) What else was tried against freezes, isolation and relays' reports, and whether their tests stayed as strict.
- [590](590-a-slow-disk-and-a-death-under-load.md) Under load, a death beside a slow disk stopped shards.
- [591](591-a-fix-whose-test-had-a-lull.md) The test of late witnesses passed without its fix.
- [592](592-status-over-very-slow-links.md) Over very slow links, status named no shard or no cause.
- [593](593-a-hung-disk-was-called-full.md) Status called a hung disk full.
- [594](594-stopped-shards-that-no-metric-counted.md) Stopped shards that no metric counted.
- [595](595-an-excuse-for-a-witness-that-fell-silent-first.md) A node that heard no witness excused the one that fell silent first.
- [596](596-seeds-and-scripts-that-were-wrong.md) Seeds and scripts whose failures were not the broker's.
- [740](740-relays-only-through-the-balancer.md) A client sought relays only through a load balancer. One that has no other way still depends on chance.
- [741](741-a-machine-that-missed-a-restore.md) A machine that missed a restore made the restored nodes discard their disks.
- [597](597-the-storm-test-on-a-starved-machine.md) The test of a storm of handshakes fails on a starved machine.
- [1301](1301-two-cases-on-a-busy-machine.md) Why `heavy-frame` and `unread-answers` failed on a busy machine.
- [616](616-a-vanished-worker.md) A worker whose machine vanished cost no attempt, until 752.
- [650](650-a-released-loan-went-on-delivering.md) A Python handler that released its loan in an `except` block was given the next message, and its commit passed over the failed one.
- [651](651-a-handler-detached-and-then-raised.md) A pool handler that detached and then raised counted no attempt.
- [652](652-a-stop-relied-on-a-living-worker.md) A stop just before a postponed turn's suspension was lost if the worker then died.
- [653](653-a-conversation-lost-its-start.md) After a topic's `history` had been shortened, part of a conversation passed for the whole.
- [654](654-a-skipped-turn-changed-its-end.md) A skipped turn that was shown as failed became stopped or interrupted.
- [655](655-watchers-of-many-tiny-turns.md) Each watcher's snapshot copied every finished turn.
- [656](656-attacks-on-the-fixes-to-turns.md) What else was tried against the fixes in 572 and 620 to 628.
- [670](670-filler-that-kept-a-disk-slow.md) The filler for slow disks could halve a disk's bandwidth, and lengthened the file with every sync.
- [671](671-an-operator-behind-a-fleet.md) On full disks, an operator without a token of their own waited for a session behind a whole fleet.
- [672](672-changes-of-topics-took-the-last-room.md) Changes of topics took the last room.
- [673](673-the-attack-on-slow-and-full-disks.md) What else was tried against 580 to 597, and two checks that had become too loose.
- [674](674-slow-links-twice-in-a-row.md) Open: a leader whose links become very slow just after all links were is replaced too late.
- [725](725-a-commit-after-a-release.md) A handler's commit after its release passed over the message that it had given back.
- [726](726-a-second-reading-of-changed-tests.md) Whether changed tests and checkers are as strict as before. Some are not quite.
- [720](720-a-paused-lease-missed-an-abandonment.md) A paused lease that had committed the last message was told late that its channel was abandoned.
- [721](721-a-log-that-the-leader-has-reclaimed.md) A log-only replica could begin at an entry that its leader had reclaimed.
- [722](722-a-review-of-late-repairs.md) What else was tried against the fixes from 630 to 690.
- [723](723-witnesses-replaced-too-soon.md) A change of witnesses just after a start could end without a mark from after it.
- [711](711-a-slow-holder-passed-for-a-stuck-cluster.md) The check of promises took its own slow holder for a stuck cluster.
- [750](750-a-report-behind-two-relays.md) Behind two relays, a death in a frame needed a token that had expired.
- [751](751-a-parking-that-ended-by-itself.md) A channel was shown as parked, and then ran again with no operator.
- [752](752-a-vanished-worker.md) TCP's acknowledgments tell a vanished machine from a blocked process.
- [753](753-a-distant-relay-s-silence.md) A distant relay's silence was taken for a worker's freeze.
- [754](754-what-isolation-cannot-do.md) Open: why no rule fixes the three known issues of isolation.
- [755](755-a-holder-ended-a-parking.md) A holder's `resume` set a parked message loose.
- [756](756-damage-to-a-dead-copy.md) A seed waited for damage to be found in a copy that nobody reads.
- [760](760-a-skip-during-a-stop.md) A turn that was skipped during its stop, or just before its start, did not stay failed.
- [761](761-a-late-stop-resumed-the-next-turn.md) A stop that was held up cleared the next turn's attempts, or ended its suspension.
- [762](762-an-outage-passed-for-a-writer-s-silence.md) Readers of a resumable stream closed a living writer's answer after an outage of the brokers.
- [763](763-a-start-was-rounded-up.md) In Python, a read since a time left out a message that was sent just after it.
- [712](712-status-through-a-slow-balancer.md) Behind a slow load balancer, status said that no node answers.
- [770](770-topics-and-moves-ran-a-full-node-out-of-space.md) Changes and deletions of topics, and moves, ran a full node out of space.
- [771](771-a-fast-subject-was-refused.md) A fast subject was refused on a disk that got no fuller.
- [772](772-a-slow-filler-hides-behind-a-busy-subject.md) Open: a subject that fills the disks over days is refused after a busy honest one.
- [730](730-the-fifth-check.md) The fifth check of the promises, with an exact model, real losses of power and the rows about scale.
- [731](731-the-sixth-check.md) The sixth check of the promises. The exact model is now a case, and a plain freeze was taken for a cut.
- [800](800-backlogs-starved-reads.md) A connection's backlogs starved its own reads.
- [801](801-reads-held-up-a-failover.md) Clients' reads held up a failover.
- [802](802-tiny-messages-were-never-copied.md) A shard of tiny messages was never copied from a cold disk.
- [803](803-repeated-pulls-filled-a-link.md) Repeated pulls filled a narrow link.
- [804](804-a-long-read-passed-for-a-hang.md) A long read passed for a hung disk.
- [805](805-a-stop-cut-http-requests.md) A node that stopped left HTTP requests without an answer.
- [806](806-an-offset-was-ignored.md) The command line ignored a time's offset.
- [764](764-an-old-backlog-used-up-the-headroom.md) Turns could not work off a backlog from before its limit. Open: their own records can still use the headroom up.
- [765](765-a-stalled-reader-held-back-its-feed.md) A new live reader waited while its feed went through a stalled reader's backlog.
- [766](766-a-session-s-tail-passed-for-the-whole.md) A Claude session that expired while in use came back as only its tail.
- [767](767-an-ok-stop-left-its-conversation-paused.md) A stop or an interruption was ok although an outage had kept it from resuming its conversation.
- [790](790-a-shorter-history-kept-old-messages.md) After `history` was shortened, far older messages stayed. Open: their bytes count towards a limit for a while.
- [791](791-a-status-outgrew-a-frame.md) With many topics and shards, a status outgrew a frame and could not be read.
- [792](792-limits-on-many-topics-stopped-a-cluster.md) The counts for limits on many topics stopped a cluster with very many shards.
- [793](793-reclaiming-hid-a-full-disk.md) A long step of reclaiming kept a node from noticing that its disk was nearly full.
- [794](794-checkpoints-starved-sweeps.md) On a slow disk, checkpoints kept recounts and the sweeps of pools from ever ending.
- [807](807-a-stop-ended-an-event-source.md) That fix made an EventSource give up at a stopping node.
- [780](780-a-salvage-that-left-a-survivor-waiting.md) A salvage gave a survivor a removed witness, or counted on one that its witnesses had forgotten.
- [781](781-a-replaced-machine-was-restarted.md) A supervisor restarted a replaced machine until its successor was down, which then lost its copy.
- [782](782-too-few-copies-looked-healthy.md) After a salvage, status called shards with one copy healthy.
- [783](783-a-paced-rebuild-after-a-salvage.md) After a salvage, `--move-rate` held back the rebuilding of lost copies.
- [784](784-a-button-with-an-old-handler.md) The console's skip button kept the message and the group that it was first drawn for.
- [785](785-the-file-won-over-the-environment.md) `insecure = true` in the file won over `RUNNEL_INSECURE=false`.
- [821](821-an-attack-on-probes-and-parking.md) An attack on probes and parking: a short cut parked a turn, and a busy shard hid a vanished machine.
- [810](810-a-new-group-s-channels-were-not-found.md) A new group's unread channels were missing from its listings, and on full disks from its pools.
- [811](811-a-new-group-escaped-a-suspension.md) A new group escaped an operator's suspension of the whole channel.
- [812](812-a-raised-limit-still-refused.md) A raised limit still refused sends by its old value.
- [813](813-a-skip-dropped-an-untried-message.md) After a commit of a parked message, a `skip` dropped the next one.
- [823](823-an-attack-on-paused-reads-and-stops.md) An attack on paused reads, stops and shared feeds, which found three regressions.
- [786](786-a-disk-from-before-growth.md) A disk from before its cluster grew served stale answers, and was never rebuilt.
- [822](822-an-attack-on-missed-restores.md) An attack on the fix for a missed restore: the undone description still spread, and a frozen machine was not stopped.
- [820](820-an-attack-on-forgotten-eras.md) An attack on forgotten eras: nothing was lost, but a slow listing left out living channels.
- [808](808-a-crawling-disk-kept-its-shards.md) A disk that crawled kept its shards.
- [809](809-a-slow-listing-missed-channels.md) A slow listing left out living channels.
- [757](757-a-short-cut-parked-a-turn.md) A short cut parked a healthy turn.
- [758](758-only-the-first-loans-were-probed.md) Only the first loans' workers were probed.
- [814](814-paused-reads-all-ended-late.md) Paused reads all ended together, and too late.
- [825](825-an-attack-on-stops-and-adapters.md) An attack on stops and adapters: a flood starved a stop, and an expired session's id was refused.
- [824](824-an-attack-on-split-stamps-and-sweeps.md) An attack on split stamps and sweeps: doubt about the time undid a split, and limits on many topics came late.
- [840](840-a-flood-starved-a-stop.md) A stop never got in while other records kept coming.
- [841](841-an-expired-session-s-id-was-refused.md) A new Claude session under an expired session's id was refused.
- [842](842-a-stop-during-a-suspension.md) A stop during an operator's suspension was ok, but left its conversation parked.
- [843](843-a-skipped-start-stayed-running.md) A started turn stayed running after all its records had been skipped.
- [830](830-a-restore-forks-the-history.md) A machine that missed a restore could still delete restored topics and disks. Nodes now compare their histories first.
- [826](826-an-attack-on-the-operator-s-tools.md) An attack on the operator's tools: a salvage trusted an old disk, and a successor was marked as replaced.
- [827](827-an-attack-on-new-groups-and-mended-reads.md) An attack on new groups, limits and mended reads: replicas agreed, but pages and listings on slow disks did not end.
- [831](831-status-beside-a-frozen-node.md) Through a load balancer, status called a living node unreachable while another was frozen.
- [828](828-an-attack-on-bounded-stops-and-wakes.md) An attack on bounded stops and wakes, which found two regressions and three loops that a flood starves.
- [844](844-a-note-lets-a-tail-pass.md) After a batch without a message, an expired Claude session's rest loaded as the whole.
- [845](845-racing-stops-end-too-few-turns.md) Four stops that raced were all ok, but ended fewer turns.
- [846](846-a-flood-starves-a-send.md) A send to a conversation waited while other records kept coming.
- [847](847-a-flood-starves-a-start.md) No turn started while other records kept coming.
- [848](848-a-flood-starves-a-stop-after-a-skip.md) After an operator's skip, a stop waited while other records kept coming.
- [849](849-readers-cannot-end-a-skipped-turn.md) Open: a skipped turn stays running if its readers cannot send.
- [860](860-a-split-refused-a-read-since-a-time.md) After a stamp was split, a read since a time was refused although it would have missed nothing.
- [861](861-doubt-undid-a-split.md) Doubt about the time undid a split, and an old doubt was added again.
- [862](862-limits-take-turns-too-slowly.md) Open: with limits on many topics and very many shards, a limit is passed by more than two seconds' births.
- [815](815-pages-on-slow-disks-again.md) A page on slow disks moves leaderships.
- [816](816-a-busy-listing-never-ended.md) A listing on busy disks never ended.
- [817](817-expiries-before-a-handover-were-not-counted.md) Expiries just before a handover were not counted.
- [818](818-a-summary-without-eras.md) A forged summary could make a transfer's receiver panic.
- [870](870-a-salvage-trusted-a-waiting-node.md) A salvage counted a rolled-back node's vote, and did not name shards that had lost messages.
- [871](871-a-successor-was-marked-as-replaced.md) A stale name put the file `replaced` on the successor, so that file is gone again.
- [872](872-a-removed-lone-disk-served.md) A disk from when its node was alone served after that node had been removed.
- [873](873-cluster-wait-on-a-small-cluster.md) `cluster wait` ends well on one or two nodes, which cannot spare one.
- [850](850-a-lone-disk-that-nobody-reaches.md) Open: a disk from when its node was alone serves if no member is within reach.
- [852](852-a-needed-node-cut-http-requests.md) A single node that stopped left HTTP requests without an answer.
- [853](853-a-commit-left-a-long-back-off.md) A holder's commit left the 10-minute back-off on later messages.
- [854](854-remainders-of-late-fixes.md) Open: what some late fixes left, each with its test.
- [832](832-an-attack-on-exact-splits-and-slow-pages.md) An attack on exact splits and slow pages found that pages on one slow disk fail without a handover.
- [834](834-an-attack-on-racing-stops-and-loads.md) An attack on racing stops and loads, which found two bugs and gave two remainders their tests.
- [835](835-a-distant-stop-ends-no-turn.md) A distant stop was ok, but ended no turn, while short turns followed one another.
- [836](836-two-sessions-under-one-key.md) An expired Claude session's rest was stored in a new session under its key.
- [837](837-racing-stops-after-a-skip.md) After a skip of a postponed turn, stops that raced in a flood ended too few turns.
- [838](838-a-late-load-refuses-a-new-session.md) A `load` that ended late made a Claude store refuse a new session.
- [874](874-a-salvage-deleted-good-copies.md) A salvage after a loss of power deleted good copies.
- [875](875-the-restored-side-stopped.md) After a salvage and a restore, the restored nodes stopped.
- [833](833-an-attack-on-the-salvage-of-waiting-nodes.md) An attack on the salvage of waiting nodes, which found that it deletes good copies.
- [829](829-an-attack-on-forked-histories.md) An attack on forked histories: tolerated faults passed, but a second restore stopped the restored nodes.
- [855](855-an-attack-on-stops-under-http-load.md) An attack on stops under HTTP load found no regression.
- [819](819-a-stop-left-before-the-election.md) A stopping node ended before its successor was elected.
- [880](880-a-salvage-preferred-a-waiting-copy.md) A salvage preferred a waiting node's copy.
- [881](881-a-lone-disk-forgot-its-removal.md) A lone old disk forgot its removal.
- [900](900-a-salvage-doubts-waiting-disks.md) A salvage trusted a rolled-back survivor. Its shards are now named and begin a new generation, with all their copies.
- [901](901-a-salvage-vouches-again.md) A salvage left a shard without a leader, since it no longer vouched for a forgotten survivor.
- [902](902-the-seat-went-to-a-waiting-node.md) A salvage put the control group on a waiting node, although another served.
- [903](903-a-second-salvage-gave-node-ids-again.md) A second salvage could give out node ids again.
- [904](904-a-vouch-chooses-a-branch.md) A newer backup that was restored after a snapshot lost to the machine that missed it.
- [905](905-a-lost-log-hid-a-missed-restore.md) A machine that missed a restore and lost its log deleted a restored topic.
- [906](906-a-restore-was-forgotten.md) A restore was forgotten after 512 starts. Now only starts of several nodes at once count.
- [907](907-a-lone-disk-asks-its-second-node.md) A rolled-back lone disk served beside a cluster that had grown only to two.
- [908](908-the-restore-of-a-single-node.md) Open: machines that missed the restore of a single node are not recognised. The restored disk is no longer deleted.
- [909](909-a-replaced-machine-calls-itself.md) A replaced machine took its place back while its successor was down.
- [910](910-cluster-wait-refuses-a-small-cluster.md) `cluster wait` ended with status 0 although no node could be spared.
- [876](876-an-attack-on-the-last-fixes.md) An attack on the last fixes, which found two ways in which a salvage loses data.
- [877](877-a-newer-backup-after-a-restore.md) Open: after a snapshot and then a newer backup are restored, the restored nodes stop.
- [878](878-a-salvage-deletes-forgotten-copies.md) A salvage deletes the good copies of nodes that a witness has forgotten.
- [879](879-a-salvage-prefers-a-forgotten-copy.md) A salvage prefers a forgotten node's old disk to another waiting node's copy.
- [882](882-an-attack-on-ties-removals-and-freezes.md) An attack on a salvage's ties, a lone disk's removal and doubtful freezes.
- [883](883-a-freeze-passes-for-a-cut.md) A plain freeze sometimes passes for a cut, so a poison turn is parked late.
- [759](759-a-prompt-acknowledgment-was-missed.md) A prompt acknowledgment was missed, so a freeze passed for a cut.
- [732](732-the-check-after-the-last-fixes.md) The check after the last fixes, with one run and one seed that failed.
- [930](930-a-subscriber-missed-lost-events.md) An A2A subscriber was not told that a shorter history had taken its events.
- [931](931-writers-that-lose-races.md) A writer of turns requires only what its record depends on, so that no flood starves it.
- [932](932-a-problem-event-had-no-id.md) An `EventSource` could forget its offset, because a lone `problem` event had no id.
- [891](891-a-stray-file-passed-for-damage.md) A stray file among the index's tables made every restored node set its index aside.
- [945](945-every-shard-logged-the-topics-at-once.md) Every shard logged the topics at once, which ran a full node out of space.
- [946](946-a-damaged-leader-kept-a-log-only-replica-from-helping.md) A damaged leader kept a log-only replica from bringing its successor up to date.
- [947](947-nodes-that-stopped-together-counted-on-each-other.md) Nodes that stopped together counted on each other, and left HTTP appends unanswered.
- [948](948-long-pages-hid-a-read-that-hung.md) Long pages hid a read that hung.
- [949](949-a-slow-page-is-judged-by-its-age.md) A slow page was judged by its age, and one of over 7 s still moved leaderships.
- [892](892-a-command-with-an-effect-ended-as-refused.md) A command that had had an effect ended as refused.
- [893](893-a-probe-passed-a-node-without-witnesses.md) A probe passed a node that confirmed no writes.
- [894](894-a-json-log-ended-in-plain-text.md) A JSON log ended in plain text.
- [895](895-an-empty-stream-seq-was-no-guard.md) An empty `Stream-Seq` was no guard.
- [896](896-a-wrong-clock-dated-a-run.md) A clock that was once wrong stopped a restored node.
- [897](897-four-mutants-survived.md) Four mutants survived, because later fixes had blunted their tests.
- [916](916-a-second-fail-blamed-the-next-message.md) A second `fail` blamed the message after a parked one that was committed.
- [917](917-a-suspension-went-with-the-last-group.md) An operator's suspension ended when the topic's last group was removed.
- [918](918-a-message-was-dated-before-its-send.md) A message's time could be a millisecond before its send.
- [919](919-changes-outran-a-recount.md) Changes of a topic outran its recount, and eras piled up without bound.
- [915](915-doubt-ended-before-the-seal.md) Doubt that ended before an entry was sealed let a message leave early after a split.
- [920](920-a-shorter-history-was-answered-early.md) A shorter `history` was answered while far older messages could still be read.
- [960](960-a-stalled-log-counted-as-absence.md) A stalled log counted as a holder's absence.
- [961](961-an-old-offer-displaced-a-holder.md) An old offer displaced a holder that had been away for 0.2 s.
- [962](962-rising-names-kept-a-sweep-from-ending.md) Rising names kept a sweep from ending, and starved a channel.
- [963](963-short-lived-workers-starved-a-channel.md) Short-lived workers were lent the same channels every time.
- [964](964-a-new-pool-lent-the-newest-first.md) A new pool lent the newest channels first. Its order is still only an estimate.
- [965](965-readers-waited-in-a-deleted-topic.md) Readers that awaited a creation waited in a deleted topic.
- [966](966-short-lived-workers-starved-a-shard.md) Short-lived workers served the same shards every time.
- [967](967-untaken-loans-lost-their-turn.md) Loans that a library had borrowed ahead lost their turn when the worker left.
- [968](968-many-pools-starved-a-channel.md) With over 64 pools in rotation, the same channel of each got every loan. Open: pools whose queues overflow.
- [1010](1010-a-closing-client-cost-a-turn.md) A borrow that was answered while its client closed lost its place.
- [1011](1011-short-lived-workers-starved-a-far-node.md) Short-lived workers with room for several loans served only near nodes.
- [950](950-a-relay-hid-a-vanished-worker.md) A relay hid a vanished worker.
- [956](956-a-full-socket-hid-a-vanished-worker.md) A full socket hid a vanished worker from its relay.
- [955](955-the-first-shards-took-every-turn.md) The first shards took every turn at the topics, so that changes were not answered.
- [954](954-every-checkpoint-wrote-all-topics.md) Every checkpoint wrote all topics for each shard, which stopped a whole cluster.
- [890](890-the-seventh-check.md) The seventh check of the promises: a stall costs a holder its channel, and write load makes times early.
- [980](980-a-late-lease-displaced-a-holder.md) A library's lease displaced a holder that it had not seen.
- [981](981-a-stop-was-spent-on-a-stopped-turn.md) A stop without an `id` was spent on a turn that had been stopped already.
- [982](982-a-hold-lapsed-during-a-read.md) A hold over HTTP lapsed while its holder was slowly reading a large message.
- [983](983-a-fork-passed-for-a-lost-session-s-rest.md) A fork of a compacted Claude session was refused under a deleted session's id.
- [990](990-readings-of-the-clock-waited-behind-entries.md) Readings of the clock waited behind entries, so load made messages' times early.
- [991](991-a-longer-history-kept-old-messages.md) A longer history kept a message for 1.5 times itself.
- [992](992-a-new-group-hid-the-age.md) A new group hid the age of the oldest unread message.
- [1020](1020-an-append-undid-a-load.md) An append that ended after a Claude store's load undid it, and a new session was refused.
- [1021](1021-a-new-store-kept-a-tail.md) After a restart, the rest of a gone Claude session loaded as the whole.
- [1022](1022-a-refused-session-was-continued.md) What a refused Claude session left was taken for the latest session.
- [1023](1023-a-nested-reply-spoiled-a-task.md) A deeply nested A2A reply made its task and its owner's list unreadable.
- [1024](1024-a-deletion-failed-a-read.md) A deletion made a read of turns fail with `NOT_HELD`.
- [1025](1025-an-unparked-turn-passed-for-skipped.md) Ending a parking made a stopped turn pass for skipped.
- [1026](1026-a-long-outage-ended-a-stream.md) A long outage ended a resumable stream whose writer was alive.
- [970](970-a-boot-without-volumes-condemned-them.md) A boot without their volumes condemned two intact disks.
- [971](971-a-damaged-only-copy-was-never-copied.md) One damaged message kept a shard's only copy from being copied.
- [972](972-one-vouch-was-not-enough.md) One vouch did not release a node that had excused a witness.
- [973](973-an-old-copy-passed-for-a-restore.md) A copy from before its node was given up passed for a restore.
- [974](974-an-empty-witness-blocked-restarts.md) Beside an emptied node that waited for a leader, no other node could restart.
- [975](975-status-offered-a-vouch-for-an-empty-disk.md) Status offered a vouch for a node that had booted without its volume.
- [976](976-a-damaged-voter-of-two.md) Copying a damaged only copy stopped its shard.
- [977](977-records-on-a-temporary-folder.md) Records on a temporary empty folder hid a rollback.
- [1000](1000-the-eighth-check.md) The eighth check of the promises: a death just after growth stops every shard, and three tests were wrong.
- [1100](1100-the-ninth-check.md) The ninth check of the promises: a hung disk beside a slow one stops shards, and a freeze over slow links took 15 s.
- [1200](1200-the-tenth-check.md) The tenth check of the promises: no message was lost, four runs failed, and one open case does not judge its bug.
- [951](951-a-file-in-set-aside-stopped-a-node.md) A plain file in `set-aside/` stopped its node.
- [952](952-a-relay-gave-up-before-the-leader.md) A relay closed a vanished worker's connection before the leader could count an attempt.
- [953](953-a-drained-node-cut-its-requests.md) A drained node cut its HTTP requests when all nodes stopped.
- [898](898-a-salvage-ignored-a-right-clock.md) A salvage ignored its node's right clock, and lives went back.
- [899](899-json-lost-a-refusal.md) `send --lines --json` did not print its refusal.
- [921](921-a-late-split-left-doomed-messages.md) A late split left messages that then went at the next change of groups.
- [1030](1030-a-lone-disk-overtook-its-cluster.md) A restored single node that had restarted passed for current.
- [1031](1031-a-salvaged-lone-disk-served.md) A disk that a salvage had left alone served although it had heard of a second node.
- [1032](1032-damage-deleted-irreplaceable-data.md) Damage got the older data of an irreplaceable disk deleted.
- [1033](1033-a-snapshot-that-nobody-remembered.md) Old machines were let in after the restore of a removed node's snapshot.
- [1034](1034-a-newer-backup-without-a-vouch.md) One machine stopped a newer backup that had needed no vouch. Two still do.
- [1035](1035-an-idle-caller-hid-a-node-from-itself.md) An idle connection made a rightful machine stop as replaced.
- [1036](1036-a-restored-single-node-grew-again.md) A restored single node that had grown again let in the machines of its first growth.
- [1037](1037-old-machines-that-reach-one-node.md) Old machines that reach only a restored first node go on serving.
- [1038](1038-idle-callers-filled-every-place.md) Many idle connections still made a rightful machine stop as replaced.
- [1040](1040-a-leader-deposed-its-successor.md) A leader deposed its own successor, which cut HTTP requests when all nodes stopped.
- [1041](1041-the-only-witness-of-two-joiners.md) The first node was the only witness of both joiners, so its death stopped every shard.
- [1050](1050-a-page-stopped-a-stopped-turn.md) A page's stop named a turn that had been stopped already.
- [1051](1051-a-refused-run-s-notes-still-loaded.md) A refused Claude run's notes still loaded, after a long answer or a kill.
- [1052](1052-a-refused-session-was-listed.md) The Claude store's `list_sessions` named a refused session.
- [1053](1053-a-fork-s-import-was-refused.md) The import of a compacted Claude session's fork was refused.
- [1054](1054-rests-that-look-like-beginnings.md) Two rests of a Claude session passed for beginnings.
- [1170](1170-a-cancel-erased-rounds.md) An A2A cancel erased the rounds that other replicas had run.
- [1171](1171-an-outage-left-a-hole-in-a-session.md) An outage left a hole in a Claude session.
- [1172](1172-a-subscriber-hung-at-an-earlier-replica.md) An A2A subscriber hung at a replica that had run an earlier round.
- [1173](1173-an-outage-left-a-task-working.md) A long outage left an A2A task working for ever.
- [1174](1174-a-cancel-dropped-stored-events.md) An A2A cancel dropped artifacts that subscribers had been shown.
- [1175](1175-an-expired-task-came-back-in-part.md) A running A2A task that had expired came back in part.
- [1176](1176-a-late-token-left-a-task-working.md) A late token left an A2A task working for ever.
- [1177](1177-a-task-at-its-limit-hung-subscribers.md) An A2A task at its topic's limit hung its subscribers.
- [1178](1178-a-subagent-s-last-batch-was-never-written.md) A Claude subagent's last batch was never written after an outage.
- [1179](1179-an-outage-at-the-start-of-a-round.md) An outage at the start of a round failed an A2A task, until entry 1374.
- [1055](1055-no-room-to-settle-a-parked-turn.md) A limit on unread messages leaves no room to settle a parked turn. One form is open.
- [993](993-an-empty-disk-ignored-late-beats.md) An empty disk ignored its leaders over slow links.
- [994](994-a-leap-within-widened-bounds.md) A leap just outside bounds which a pause had widened was followed. One that a gaining monotonic clock hides still is.
- [1042](1042-messages-that-had-gone-still-counted.md) Messages that a shorter history had taken still counted towards `max_unread_bytes`.
- [1070](1070-a-lone-disk-ignored-high-ids.md) A lone old disk ignored members with high ids, and the news of its removal.
- [1072](1072-a-second-growth-took-the-first-name.md) A restored single node gave its second growth the first one's name.
- [1074](1074-a-lone-backup-waited-for-an-emptied-node.md) A single node's backup and an emptied second node wait for each other. A fix was undone.
- [1073](1073-a-sound-disk-stayed-irreplaceable.md) A sound disk that had crashed as it grew could never be repaired on a tight disk.
- [1071](1071-a-crash-hid-a-salvage.md) A crash of the restored node during a salvage hid the restore.
- [1075](1075-a-vouched-backup-yields-to-a-snapshot.md) A snapshot's machine stops a newer backup that was vouched for.
- [1076](1076-a-snapshots-own-disk-returns.md) A snapshot's original disk was not recognised as having missed the restore.
- [1043](1043-measuring-kept-old-messages.md) Measuring a split kept old messages readable.
- [1044](1044-changes-of-history-wait-for-the-last.md) Changes of `history` waited for the last of them.
- [1061](1061-tombstones-for-what-a-learner-had.md) An only voter sent tombstones for messages that a learner had intact.
- [1062](1062-an-old-tombstone-refused-a-read-since-now.md) An old tombstone refused a read since now.
- [1110](1110-old-damage-refused-a-read-since.md) A damaged message refused a read since a later time.
- [1111](1111-damage-in-a-cluster-of-two.md) Damage can stop a shard of a cluster of two, or keep the cluster from rest. It is open.
- [1112](1112-a-full-learner-was-replaced.md) A learner without room was replaced, although it had the last intact copy of a message.
- [1113](1113-a-full-learner-held-up-an-empty-one.md) A learner without room kept an empty one from getting a copy. It is partly open.
- [1114](1114-a-failed-read-became-a-tombstone.md) A learner stored a tombstone because one read of its own message had failed.
- [978](978-a-waiting-empty-disk-confirmed-writes.md) An empty disk that waited for its witnesses confirmed writes, and its volume's return hid a rollback.
- [979](979-slowly-returned-volumes.md) Volumes that return after a slow reboot left nodes waiting.
- [1120](1120-a-returned-volume-revived-an-excuse.md) A returned volume let a rolled-back disk use an excuse that had ended.
- [1121](1121-a-flood-hid-a-node-from-itself.md) A flood of idle connections made a rightful machine stop as replaced.
- [1140](1140-untaken-loans-were-recalled.md) Untaken loans were recalled, and the same channels lost their turn in every round. It is open.
- [1160](1160-a-cut-link-kept-a-topic-full.md) A cut link kept an empty topic full.
- [1161](1161-advice-emptied-the-only-good-copy.md) A node's last words told the operator to empty the only good copy.
- [1162](1162-status-hid-that-a-folder-was-empty.md) Status offered a vouch, and did not say that the node's folder was empty.
- [1163](1163-a-removed-node-joined-again.md) A removed node that had never served joined again. It is open for a member with an emptied disk.
- [1101](1101-a-hung-disk-beside-a-slow-one.md) A leader whose disk hung found no successor beside a slow disk.
- [1102](1102-a-freeze-over-slow-links.md) A freeze over slow links sometimes kept a send waiting for over 10 s, through needless elections and elections that could not be won.
- [1130](1130-the-audit-of-relays-on-starved-cores.md) Starving the audit's own clients gives both symptoms of its one failure with relays, and starving the nodes gives neither.
- [1180](1180-a-narrower-token-reset-an-attach.md) A retried attach under a narrower token gave the position 0-0.
- [1181](1181-bodies-were-stored-undecoded.md) Two kinds of HTTP body were stored undecoded.
- [1182](1182-a-huge-deadline-panicked.md) A huge deadline made a command panic.
- [1183](1183-a-refused-salvage-hid-waiting-nodes.md) A refused salvage hid the nodes that were waiting.
- [1184](1184-a-backup-was-copied-over-a-folder.md) The guide let a backup be copied over newer files.
- [1185](1185-watchers-of-a-closed-conversation-spun.md) Watchers of a closed conversation looped without waiting.
- [1122](1122-an-empty-folder-counted-a-damaged-replica.md) An empty folder counted a damaged replica, and condemned the only good copy.
- [1131](1131-a-needless-handover-between-slow-disks.md) Slow disks, which used to serve, stopped shards for 15 s and more.
- [1150](1150-a-second-split-was-not-measured.md) A change of `history` during a pass left a split unmeasured.
- [1141](1141-settling-took-a-stops-room.md) The settling of a later turn took the room of a parked turn's stop.
- [1190](1190-a-restart-ended-a-quarantine.md) One node's restart ended its clock's quarantine.
- [1191](1191-a-stopped-turn-is-parked-again.md) A stopped turn that is parked a second time stays parked. It is open.
- [1192](1192-damage-after-a-move-is-aimed-back.md) A damaged node exits instead of rebuilding, after a move is aimed back. It is open.
- [1153](1153-a-watcher-of-a-closed-conversation-missed-its-parking.md) A watcher of a closed conversation missed its parking.
- [1154](1154-a-carry-panicked-the-parser-of-durations.md) A carry made the parser of durations panic.
- [1151](1151-measuring-held-up-other-topics.md) Measuring one long channel held up other topics.
- [1152](1152-a-changing-history-waits-for-other-topics.md) A `history` that keeps changing waits for other topics' passes. It is open.
- [1186](1186-an-old-batch-hid-a-subagents-messages.md) An old failed batch hid a Claude subagent's later messages.
- [1201](1201-thirty-thousand-fresh-seeds.md) Ten of 30,000 fresh seeds failed, and ten of 621 mutants needed attention.
- [1202](1202-a-flood-of-arrays-moves-leaders.md) A flood of arrays still moves leaders now and then.
- [1341](1341-an-answer-that-says-unknown.md) A retried attach without a position ends as unknown.
- [1403](1403-an-election-in-a-storm-of-handshakes.md) A storm of handshakes rarely costs an election, and the cause is not known.

## Found at `a6452b6b` and since

- [2100](2100-a-backup-shared-an-undone-run.md) A backup shared the messages of a run that was undone.
- [2101](2101-a-backup-had-a-later-description.md) A backup had a topic's deletion without the sends before it.
- [2102](2102-a-replaced-cluster-became-the-newest-backup.md) A replaced cluster's backup became the newest.
- [2103](2103-a-backup-that-was-behind-was-complete.md) A backup that may be behind was complete.
- [2104](2104-absence-was-taken-for-deletion.md) A restore left out what a salvage had lost.
- [2105](2105-a-verify-during-a-backup-was-forgotten.md) Damage that was found during a backup was forgotten.
- [2106](2106-one-bad-bit-ended-every-restore.md) One bad bit ended every restore.
- [2107](2107-a-late-manifest-had-no-files.md) A manifest that arrived late displaced every good backup.
- [2108](2108-one-404-pruned-a-kept-backup.md) One false 404 pruned a backup that was to be kept.
- [2109](2109-snapshots-of-several-moments-were-complete.md) Snapshots of different moments made a complete backup.
- [2110](2110-one-bad-byte-dropped-a-pack.md) One bad byte left a whole pack out of a backup.
- [2111](2111-a-drill-stopped-the-live-cluster.md) A drill stopped the live cluster.
- [2112](2112-a-plan-restored-a-node-twice.md) Two restores of one node both succeeded.
- [2113](2113-a-plan-restored-twice-from-copies.md) A plan restored twice from copies of its archive.
- [2114](2114-a-damaged-plan-stopped-restores.md) A damaged plan passed verify and stopped every restore.
- [2115](2115-failing-backups-raised-no-alert.md) Backups that never worked raised no alert.
- [2116](2116-a-refused-deletion-passed-for-done.md) A prune reported a removal that was refused.
- [2117](2117-an-erased-channel-returned-from-another-branch.md) An erased channel returned from a backup that a restore had passed over.
- [2118](2118-an-erased-channel-returned-after-a-salvage.md) An erased channel returned after a salvage.
- [2119](2119-old-folders-undid-an-erasure.md) A backup of old folders undid an erasure.
- [2120](2120-a-restored-cluster-erased-without-its-archive.md) A restored cluster erased without its archive.
- [2121](2121-a-restore-forgot-erase-within.md) A restore forgot `erase_within`.
- [2122](2122-a-backup-from-the-future-stopped-pruning.md) A backup from the future stopped all pruning.
- [2123](2123-a-backup-showed-names-in-tmp.md) A backup of folders showed channels' names in `$TMPDIR`.
- [2124](2124-an-older-manifest-passed-for-the-newest.md) An older manifest passed for the newest.
- [2125](2125-a-changed-cold-copy-passed-verify.md) A changed copy of cold history passed verify.
- [2126](2126-a-weak-token-made-a-node-look-lost.md) A salvage took a weak token for a lost node.
- [2127](2127-an-interrupted-restore-was-refused.md) An interrupted restore could not be run again.
- [2128](2128-a-split-hid-a-salvage-from-restores.md) A split made a salvage's losses pass for deletions.
- [2129](2129-an-earlier-plan-undid-an-erasure.md) A plan from before an erasure restored the erased channel.
- [2130](2130-an-erasure-missed-the-second-archive.md) After a restore, an erasure did not cover a second archive.
- [2131](2131-a-plan-kept-an-erased-name.md) A plan kept an erased name.
- [2132](2132-a-bare-position-skips-after-a-restore.md) A stored position skips messages after a restore.
- [2133](2133-a-slow-clock-lowers-fencing-tokens.md) A plan under a slow clock gave out lower fencing tokens.
- [2134](2134-one-bad-byte-in-the-records-cost-a-shard.md) One bad byte in a backup's records cost a shard.
- [2135](2135-an-expiry-on-another-branch-passed-for-a-deletion.md) An expiry on another branch passed for a deletion.
- [2136](2136-a-damaged-plan-undid-an-earlier-erasure.md) A damaged plan undid an erasure of format 6.
- [2137](2137-a-prune-undid-an-erasure-in-an-outdated-backup.md) A prune undid an erasure in an outdated backup.
- [2138](2138-a-second-archive-hides-going-back.md) A second archive hid that folders were put back.
- [2139](2139-an-unreadable-manifest-stops-an-archive.md) One unreadable manifest stopped an archive.
- [2140](2140-an-expiry-hid-a-suspended-channel.md) An expiry on another branch hid a suspended channel.
- [2141](2141-lost-records-blocked-complete-backups.md) A later backup's lost records blocked backups that were called complete.
- [2142](2142-an-earlier-erasure-missed-a-passed-over-backup.md) An erasure of format 6 missed a backup that a restore had passed over.
- [2143](2143-a-copied-plan-undid-an-erasure.md) A copied plan undid an erasure of format 6.
- [2144](2144-an-interrupted-prune-undid-an-erasure.md) An interrupted prune undid an erasure in an outdated backup.
- [2145](2145-a-copied-volume-restored-a-plan-twice.md) A copy of an archive's whole volume restored a plan twice.
- [2146](2146-a-model-of-backups.md) A model of backups draws what no script had tried.
- [2147](2147-an-erasure-passed-a-first-backup.md) An erasure passed over the first backup.
- [2148](2148-a-restore-needed-conditional-writes.md) A restore needed conditional writes.
- [2149](2149-a-folder-marker-failed-every-prune.md) An object that stood for a folder failed every prune.
- [2150](2150-a-salvage-through-a-balancer-failed.md) A salvage through a load balancer stopped sound shards.
- [2151](2151-caveats-of-the-operator-s-tools.md) The caveats of restores and buckets were tried, and the operator's documents made to agree.
- [2152](2152-an-unreadable-manifest-hid-that-a-backup-was-outdated.md) An unreadable manifest made an outdated backup the newest.
- [2153](2153-fast-clocks-lower-the-next-restore-s-tokens.md) A restore under fast clocks lowers the next one's fencing tokens (open).
- [2154](2154-lost-records-hid-going-back.md) A last backup without its records hid that folders were put back.
- [2155](2155-a-restart-let-an-erasure-pass-a-first-backup.md) A node's restart let an erasure pass the first backup.
- [2156](2156-an-old-suspension-undoes-a-deletion.md) An old suspension brings a deleted channel back.
- [2157](2157-an-unnoted-first-backup-undoes-an-erasure.md) A first backup that can't note itself undoes an erasure.
- [2158](2158-a-backup-of-stopped-folders-brings-deleted-channels-back.md) A backup of stopped folders brings deleted channels back.
- [2700](2700-dropped-entries-passed-for-a-loss.md) Dropped uncommitted entries passed for a loss.
- [2701](2701-backups-date-suspensions.md) Backups now date suspensions.
- [2702](2702-a-first-backup-must-be-noted.md) A first backup must be noted before it counts.
- [2703](2703-a-lost-manifest-still-has-a-date.md) A lost manifest still has a date.
- [2704](2704-a-rotation-replaced-the-file-of-keys.md) A rotation replaced the file of keys.
- [2705](2705-an-empty-variable-hid-the-file-s-keys.md) An empty variable hid the file's keys and zone.
- [2706](2706-a-removal-names-its-process-and-its-time.md) A removal names its process and its time.
- [2707](2707-restores-from-two-archives-both-went-on.md) Restores from two archives both went on.
- [320-](320-replicas-disagreed-on-a-limit.md) 320. Replicas disagreed on a limit.
- [3200](3200-a-backup-s-last-channels-passed-for-deleted.md) A backup's last channels passed for deleted.
- [3201](3201-an-empty-node-forgot-that-it-had-been-called.md) An empty node forgot that it had been called.
- [3202](3202-deleted-topics-displaced-a-node-s-removal.md) Deleted topics displaced a node's removal.
- [3203](3203-a-plan-took-addresses-that-no-node-can-have.md) A plan took addresses that no node can have.
- [3204](3204-a-plain-bucket-needed-authorities.md) A bucket without TLS needed the system's authorities.
- [3205](3205-compare-ignored-sessions-and-generations.md) A comparison ignored sessions and generations.
- [3206](3206-two-limits-of-restores-are-bugs.md) Two limits of restores are bugs (open).
- [3207](3207-times-can-t-order-two-restores.md) Times can't order restores from two archives (open).
- [3208](3208-a-second-suspension-passed-for-the-first.md) A second suspension passed for the first.
- [3209](3209-an-earlier-build-s-going-back-passes-for-deletions.md) An earlier build's going back passes for deletions (open).
- [2708](2708-a-bare-position-counts-as-an-old-one.md) A bare position counts as one from before any restore.
- [2709](2709-a-prune-deleted-other-programs-backups.md) A prune deleted other programs' backups.
- [2710](2710-an-archive-s-removals-were-not-synced.md) An archive's removals were not synced.
- [2711](2711-a-salvage-forgot-the-first-backup.md) A salvage forgot the first backup.
- [2712](2712-no-numbering-survives-every-wrong-clock.md) No numbering of restores survives every wrong clock (open).
- [2713](2713-two-caveats-of-restores-are-bugs.md) Two caveats of restores are bugs (open).
- [2300](2300-a-split-left-the-throttle-shut.md) A split in an overload stopped a client's sends to the new shard.
- [2301](2301-a-quota-decided-how-an-array-was-cut.md) A quota decided how an array was cut, so a repeat lost its rest.
- [2200](2200-a-maintenance-page-passed-for-a-stored-pack.md) A gateway's page passed for a stored pack.
- [2201](2201-one-answer-passed-for-damage.md) One answer of a store passed for damage, absence or a deletion.
- [2202](2202-a-slow-uplink-failed-every-backup.md) A slow uplink failed every backup.
- [2203](2203-a-prune-took-what-a-salvage-needed.md) A prune took what a salvage needed.
- [2204](2204-a-copy-pruned-its-original.md) A copied folder's prune deleted its original's history.
- [2020](2020-a-full-disk-cut-tables-that-a-view-held.md) A merge without room cut tables that a view held.
- [2021](2021-a-node-founded-a-cluster-without-its-volume.md) A node founded an empty cluster when its volume was missing.
- [2400](2400-one-refusal-restarted-a-turn.md) One refusal restarted a turn.
- [2401](2401-one-refusal-cut-a-resumable-stream-off.md) One refusal cut a resumable stream off.
- [2402](2402-one-refusal-left-a-task-working.md) One refusal left a task working.
- [2403](2403-an-outage-dropped-an-exchange-of-a-session.md) An outage dropped an exchange of a session.
- [2404](2404-a-stored-step-lost-its-usage.md) A stored step lost its usage.
- [2405](2405-an-inner-agents-answer-replaced-an-approved-call.md) An inner agent's answer replaced an approved call.
- [2406](2406-a-user-read-the-results-of-steps.md) A user read the results of steps.
- [2407](2407-a-late-cancel-stopped-an-approved-call.md) A late cancel stopped an approved call.
- [2408](2408-a-long-run-failed-instead-of-asking.md) A long run failed instead of asking.
- [2409](2409-a-split-emoji-broke-an-ag-ui-stream.md) A split emoji broke an AG-UI stream.
- [2410](2410-calls-of-turns-outlasted-their-timeout.md) Calls of turns outlasted their timeout.
- [2000](2000-a-transfer-spliced-two-exports.md) A replica was built from two exports, and silently lost channels.
- [2001](2001-nothing-compared-replicas.md) Nothing could show that a shard's replicas differ.
- [2205](2205-trimmed-turns-outlasted-an-erase.md) Trimmed turns outlasted an erase.
- [2206](2206-frequent-orders-starved-an-erasure.md) Frequent orders starved an erasure.
- [2207](2207-one-pack-held-up-moves-and-erasure.md) One bad pack stopped a shard's moves, and a slow bucket an erasure.
- [2208](2208-trimmed-turns-filled-a-quota.md) Trimmed turns filled a quota.
- [2209](2209-aged-cold-messages-filled-a-limit.md) Aged cold messages filled a limit.
- [2210](2210-a-missing-pack-undid-a-shorter-history.md) A missing pack undid a shorter history.
- [2211](2211-a-hung-bucket-blocked-http-reads.md) A hung bucket blocked HTTP reads from the disks.
- [2212](2212-a-second-damaged-pack-was-not-named.md) A second damaged pack was not named.
- [2213](2213-a-removed-node-kept-deleted-data.md) A removed node kept deleted data.
- [2214](2214-a-failing-bucket-refused-a-turns-message.md) A failing bucket refused a turn's message.
- [2215](2215-one-stopped-shard-stopped-all-erasure.md) One stopped shard stopped all erasure.
- [2302](2302-quotas-charged-what-stored-nothing.md) Quotas charged and refused repeats, early appends, attaches and closes.
- [2303](2303-an-array-s-tail-entered-a-new-stream.md) An array's tail entered its stream's successor.
- [2304](2304-a-raised-quota-did-not-hold-at-once.md) A raised quota ended live reads, and left the old debt.
- [2305](2305-a-bad-url-logged-its-token.md) A malformed URL put its token into the debug log.
- [2306](2306-a-stop-cut-a-paced-array.md) A stop cut an append that waited for its quota.
- [2307](2307-a-trace-failed-an-append.md) A trace context failed an append within its quota.
- [2411](2411-an-outage-hid-conversations-from-a-list.md) An outage hid conversations from a list.
- [2412](2412-a-sender-without-consume-emptied-a-list.md) A sender without consume emptied a list.
- [2413](2413-a-list-was-not-in-the-order-of-messages.md) A list was not in the order of messages.
- [2414](2414-deleted-conversations-kept-their-names.md) Deleted conversations kept their names.
- [2415](2415-trimmed-words-stayed-readable.md) Trimmed words stayed readable.
- [2416](2416-a-trimmed-message-was-answered-again.md) A trimmed message was answered again.
- [2417](2417-a-page-kept-trimmed-turns.md) A page kept trimmed turns.
- [2418](2418-a-stream-outlasted-its-authorization.md) A stream outlasted its authorization.
- [2419](2419-a-retried-edit-was-no-edit.md) A retried edit was no edit.
- [2420](2420-a-refund-ran-after-decline.md) A refund ran after Decline.
- [3520](3520-a-page-sends-only-the-last-click.md) A refund ran against the last click, so a page now sends only that one.
- [3521](3521-a-commit-passes-over-no-unread-message.md) A commit passed over the message that a race's loser had taken.
- [3522](3522-threads-end-before-gevent-s-exit.md) A thread that was still in a greenlet crashed gevent's exit.
- [2421](2421-a-double-click-discarded-two-messages.md) A double click discarded two messages.
- [2422](2422-the-tutorials-check-failed-innocent-turns.md) The tutorial's check failed innocent turns.
- [2423](2423-a-crashing-handler-parked-innocent-turns.md) A crashing handler parked innocent turns.
- [2424](2424-a-fast-server-clock-trimmed-new-turns.md) A fast server clock trimmed new turns.
- [2425](2425-a-slow-server-clock-refused-a-timely-reply.md) A slow server clock refused a timely reply.
- [2426](2426-a-retried-step-gave-two-results.md) A retried step gave two results.
- [2427](2427-an-approval-went-to-the-wrong-ag-ui-agent.md) An approval went to the wrong AG-UI agent.
- [2428](2428-a-deleted-task-returned-with-a-follow-up.md) A deleted task returned with a follow-up.
- [2429](2429-an-outage-failed-a-cancelled-task.md) An outage failed a cancelled task.
- [2002](2002-transfers-choked-a-narrow-link.md) Many transfers over one narrow link never ended.
- [2003](2003-a-survivor-deleted-the-last-copy-of-a-half.md) A node that had missed a split deleted the last copy of the upper half.
- [2004](2004-a-salvaged-half-was-never-split-off.md) After a salvage, both halves of a split stayed stopped.
- [2005](2005-a-salvage-stopped-the-half-with-a-majority.md) A salvage of the lower half stopped the upper.
- [2006](2006-a-salvage-went-by-old-voters.md) A salvage passed over a shard because of a waiting node's old voters.
- [2007](2007-a-split-in-doubt-let-a-reader-skip.md) A reader skipped a message after a salvage that committed a split.
- [2008](2008-a-salvage-stranded-clients-that-saw-a-split.md) Clients kept calling a shard whose split a salvage had undone.
- [2310](2310-writers-were-sure-of-a-stale-count.md) Writers said refused with a stale count.
- [2311](2311-go-took-an-abandoned-channel-for-whole.md) Go and `consume` took an abandoned channel for a finished one.
- [2312](2312-a-slow-resolver-kept-clients-out.md) A slow resolver kept clients and relays out.
- [2313](2313-a-slow-token-function-froze-a-client.md) A slow token function froze a Python client.
- [2314](2314-an-abort-missed-a-merged-commit.md) An abort missed a merged commit.
- [2315](2315-a-gevent-timeout-killed-a-worker.md) A gevent timeout killed a blocking worker.
- [2316](2316-a-pool-outliving-the-main-thread-parked-jobs.md) A pool that outlived the main thread parked every job.
- [2317](2317-a-new-writer-was-refused-after-a-seen-refusal.md) A new writer was refused after a seen refusal.
- [2318](2318-a-distant-worker-never-joined-most-shards.md) A distant worker never joined most shards.
- [2430](2430-the-console-suspended-a-folders-index.md) The console suspended a folder's index.
- [2431](2431-the-console-took-a-wait-for-a-suspension.md) The console took a wait for a suspension.
- [2432](2432-the-console-plotted-calls-as-messages.md) The console plotted calls as messages.
- [2433](2433-the-consoles-counts-fell-in-a-split.md) The console's counts fell in a split.
- [2434](2434-the-console-raised-alarms-for-a-second.md) The console raised alarms for a second.
- [2435](2435-a-console-suspension-was-not-logged.md) A console suspension was not logged.
- [2022](2022-a-split-gave-up-the-last-sound-copy.md) A split or a move gave up a copy that an absent replica lacked.
- [2023](2023-a-failed-read-widened-a-read-since.md) A failed read of the disk made a read since a time begin too early.
- [2024](2024-reclaiming-refused-a-read-since.md) Reclaiming made a read say that held messages had gone.
- [2025](2025-a-slow-clock-hid-messages-from-a-read.md) One slow clock hid messages from a read since a time.
- [2026](2026-corrected-clocks-ended-a-suspension-early.md) Corrected clocks and resumed machines ended a suspension early.
- [2027](2027-nodes-set-aside-the-last-copies.md) Nodes set aside the last copies of a shard.
- [2028](2028-a-refused-upgrade-could-not-be-put-back.md) An upgrade that the other nodes refused could not be put back.
- [2029](2029-reclaiming-held-up-a-stop.md) A step of reclaiming held up a stop.
- [2030](2030-a-split-lifted-a-topics-limits.md) A split lifted a topic's limits.
- [2031](2031-replacing-founders-split-shards.md) Replacing founders split shards for good.
- [2032](2032-a-split-beside-a-full-disk-stopped-the-upper-half.md) A split beside a full disk stopped the upper half.
- [2033](2033-a-refused-split-took-effect.md) `cluster split` said refused, and the shard split.
- [2034](2034-init-founded-a-cluster-with-a-lone-node.md) `cluster init` made a node that runs alone one of several.
- [2035](2035-a-dying-channel-cut-a-read-short.md) A channel that died during a read cut its page short.
- [2036](2036-status-hid-a-stopped-pending-shard.md) A pending shard stopped with a majority up, and status called it serving.
- [2436](2436-a-waiting-step-hid-a-stop.md) A waiting step hid a stop.
- [2437](2437-merged-chunks-outgrew-a-quota.md) Merged chunks outgrew a quota.
- [2438](2438-a-late-batch-hid-a-later-exchange.md) A late batch hid a later exchange.
- [2439](2439-a-kept-batch-undid-a-deletion.md) A kept batch undid a deletion.
- [2440](2440-a-kept-batch-refused-a-projects-listing.md) A kept batch refused a project's listing.
- [2037](2037-a-replay-skipped-messages-across-a-salvage.md) A replay skipped messages across a salvage.
- [2308](2308-an-array-within-the-limits-was-cut.md) A fix cut arrays that fit one append.
- [2309](2309-an-upgrade-lost-the-rest-of-an-array.md) An array that was half stored before an upgrade passed for stored.
- [2441](2441-a-reply-waited-behind-a-rate-limited-message.md) A reply waited behind a rate-limited message.
- [2442](2442-two-inspects-differed.md) Two inspects differed.
- [2038](2038-three-promises-that-stay-broken.md) Earlier clients, rolling restarts of workers and splits on slow disks are still open.
- [2040](2040-a-copy-was-discarded-for-room.md) A node without room discarded one of two intact copies.
- [2041](2041-init-ignored-the-default-servers.md) A fix made `cluster init` ignore servers that equal the default.
- [2042](2042-an-emptied-witness-and-a-cut-link.md) A fix for an emptied witness condemned a needed volume, and was undone.
- [2043](2043-a-move-copied-again-and-again.md) A move from a full disk copied its shard again and again.
- [2044](2044-ready-before-catching-up.md) A restarted node was ready before it had caught up.
- [2045](2045-a-damaged-node-vouched-for-its-copies.md) A node that had kept damaged data called its copies sound.
- [2046](2046-a-removed-emptied-node-joined-again.md) A removed node on an empty folder joined again.
- [2047](2047-an-undone-split-ended-tails.md) A salvage that undid a split ended tails.
- [2048](2048-a-copy-of-a-removed-node-deleted-its-data.md) A fix made an old copy of a removed node delete its data.
- [2049](2049-a-damaged-node-exited-in-a-move.md) A damaged node exited during a move, beside two sound copies.
- [2050](2050-a-split-in-a-doubted-shard.md) A split in a doubted shard let a reader skip.
- [2051](2051-a-split-beside-a-full-and-a-hung-disk.md) A split was taken beside a full disk and a hung one.
- [2052](2052-a-damaged-log-raised-no-alert.md) Damage in the recent log raised no alert.
- [2053](2053-changing-topics-kept-a-wait-from-ending.md) Changing topics kept `cluster wait` from ending.
- [2054](2054-splits-shrank-a-small-budget-for-sessions.md) Splits left a small budget no room for a new client.
- [2055](2055-removing-one-of-two-lost-nodes.md) Removing one of two lost nodes never ended.
- [2056](2056-waits-that-remain.md) Waits of the core that remain, and why.
- [2057](2057-nodes-counted-on-an-outdated-or-damaged-copy.md) Nodes gave their copies up for an outdated or a damaged one.
- [2320](2320-a-quota-refused-pipelined-repeats.md) A quota refused pipelined repeats after a restart.
- [2009](2009-a-crash-in-a-split-lost-the-last-copy-of-a-half.md) The same loss as in 2003, for a node that died in the middle of the split.
- [2216](2216-a-dead-first-pack-hung-an-erase.md) A dead first pack hung an erase.
- [2217](2217-a-slow-link-stopped-resealing.md) A slow link stopped resealing.
- [2218](2218-a-renewed-copy-pruned-its-original.md) A renewed copy pruned its original.
- [2219](2219-a-salvages-survivor-kept-its-data.md) A salvage's survivor kept its data when it was removed.
- [2220](2220-many-trims-filled-a-quota.md) Many trims filled a quota.
- [2221](2221-a-copy-that-set-the-bucket-pruned-its-original.md) A copy that set the bucket pruned its original.
- [2222](2222-a-clone-pruned-its-original.md) A clone pruned its original.
- [2223](2223-corrected-clocks-moved-resume-times-and-expiry.md) Corrected clocks moved resume times and expiry.
- [2224](2224-clocks-set-forward-hid-messages.md) Clocks that were set forward hid messages from a read.
- [2225](2225-slow-links-shortened-spans.md) Links that were slow one way shortened spans.
- [2226](2226-one-racing-clock-stopped-deliveries.md) One racing clock stopped deliveries.
- [2227](2227-a-changing-history-waited.md) A changing history waited for other topics.
- [2228](2228-two-limits-of-erasure.md) Two limits of erasure, of which one is open.
- [2229](2229-what-clocks-cannot-promise.md) What clocks cannot promise: the arguments, checked.
- [2230](2230-writes-beside-a-failing-bucket-were-blind.md) Writes beside a failing bucket were blind.
- [2231](2231-two-copies-passed-the-marks.md) Two kinds of copy passed the marks.
- [2232](2232-one-flag-for-two-suspensions.md) One flag stood for two suspensions, and none for a third.
- [2233](2233-a-pause-undid-a-correction.md) A pause undid the correction of most clocks.
- [2321](2321-a-producer-no-longer-waited-for-readers.md) A fix kept an HTTP producer from waiting for its readers.
- [2443](2443-an-unlisted-answer-outlasted-its-trim.md) An unlisted answer outlasted its trim.
- [2444](2444-a-late-entry-kept-a-deleted-name.md) A late entry kept a deleted name.
- [2445](2445-an-outage-left-a-queued-message-unlisted.md) An outage left a queued message unlisted.
- [2446](2446-deletions-wrote-names-back-for-each-other.md) Deletions wrote names back for each other.
- [2322](2322-a-token-function-under-gevent-got-no-thread.md) A token function under gevent got no real thread.
- [2323](2323-a-forked-child-refused-what-its-parent-did.md) A forked child called refused what its parent did.
- [2447](2447-a-reply-waited-behind-another-turns-stop.md) A reply waited behind another turn's stop.
- [2448](2448-a-reader-abandoned-a-refused-writer.md) A reader abandoned a refused writer.
- [2449](2449-the-console-resumed-a-wait-behind-ten-messages.md) The console resumed a wait behind ten messages.
- [2450](2450-a-listing-passed-over-a-kept-batch.md) A listing passed over a kept batch.
- [2451](2451-ag-uis-route-went-round-authorize.md) AG-UI's route went round authorize.
- [2452](2452-a-user-approved-their-own-tool.md) A user approved their own tool.
- [2453](2453-a2a-callers-listed-each-others-tasks.md) A2A callers listed each other's tasks.
- [2454](2454-a-sender-closed-a-conversation-for-good.md) A sender closed a conversation for good.
- [2455](2455-a-full-conversation-refused-its-stop.md) A full conversation refused its stop.
- [2456](2456-a-late-token-restarted-a-turn.md) A late token restarted a turn.
- [2457](2457-a-short-history-ruined-tasks-and-transcripts.md) A short history ruined tasks and transcripts.
- [2458](2458-a-cancel-was-answered-with-a-stale-task.md) A cancel was answered with a stale task.
- [2459](2459-a-queued-turn-kept-a-trimmed-answer.md) A queued turn kept a trimmed answer.
- [2460](2460-a-quota-of-bytes-cut-a-resumable-stream.md) A quota of bytes cut a resumable stream.
- [2461](2461-a-quota-of-bytes-left-a-task-working.md) A quota of bytes left a task working.
- [2462](2462-a-second-agent-got-the-first-ones-response.md) A second agent got the first one's response.
- [2463](2463-a-skipped-run-gave-its-approval-away.md) A skipped run gave its approval away.
- [2464](2464-a-full-topic-left-a-conversation-unlisted.md) A full topic left a conversation unlisted.
- [2465](2465-a-lagging-group-kept-a-trimmed-title.md) A lagging group kept a trimmed title.
- [2466](2466-a-low-limit-on-a-message-ended-trimming.md) A low limit on a message ended trimming.
- [2467](2467-a-full-quota-refused-a-trim.md) A full quota refused a trim.
- [2468](2468-half-an-emoji-failed-every-later-turn.md) Half an emoji failed every later turn.
- [2469](2469-a-new-task-did-not-wait-through-a-quota.md) A new task did not wait through a quota.
- [2800](2800-a-full-topic-had-no-room-for-a-beacon.md) A full topic had no room for a beacon.
- [2801](2801-runs-that-failed-or-were-left.md) Runs that failed or were left lost or gave away their approvals.
- [2802](2802-readers-saw-the-adapters-tool-results.md) Readers saw the adapters' tool results.
- [2803](2803-an-ag-ui-run-outlasted-a-logout.md) An AG-UI run outlasted a logout.
- [2804](2804-reads-of-turns-outlasted-their-timeout.md) Reads of turns outlasted their timeout.
- [2805](2805-a-long-queue-outgrew-its-trim-record.md) A long queue outgrew its trim record.
- [2806](2806-stops-at-a-limit.md) Stops at a limit on what is unread.
- [2807](2807-an-outage-dropped-a-parallel-tools-result.md) An outage dropped a parallel tool's result.
- [2808](2808-a-cancel-brought-an-old-status-message-back.md) A cancel brought an old status message back.
- [2809](2809-a-later-wait-repeated-an-approved-tool.md) A later wait repeated an approved tool.
- [2810](2810-a-late-trim-kept-a-deleted-title.md) A late trim kept a deleted title.
- [2811](2811-waits-ended-early-by-the-earliest-time.md) Waits and trims of turns ended early under doubtful clocks.
- [2470](2470-a-reply-without-a-name-answered-the-next-question.md) A reply without a name answered the next question.
- [2471](2471-a-steps-end-overtook-its-usage.md) A step's end overtook its usage.
- [2472](2472-caveats-of-turns-that-stay.md) Caveats of turns that stay.
- [2319](2319-two-views-of-a-conversation-shared-an-etag.md) A redacted and a full read shared an ETag.
- [2010](2010-a-logged-split-dropped-a-grandchild.md) A salvage dropped the last copy of a shard that was two splits away.
- [2012](2012-the-judge-excused-suspensions-before-a-leap.md) The judge of histories had become too lenient about suspensions.
- [2011](2011-a-salvage-before-a-splits-checkpoint.md) A salvage in the middle of a split's checkpoint emptied the upper half.
- [2013](2013-current-folders-passed-for-older-ones.md) A backup of current folders was refused as older than the last.
- [2014](2014-tests-that-could-not-be-trusted.md) Five tests that failed now and then, or could not be set up.
- [2015](2015-what-the-first-fixes-cost.md) What the first fixes since `a6452b6b` cost.
- [2324](2324-a-handler-s-thread-kept-a-worker-alive.md) A fix let a handler's own thread keep its worker alive.
- [2325](2325-a-token-function-ran-twice-at-once.md) A fix ran a token function twice at once.
- [2016](2016-a-lone-worker-lost-its-sockets-events.md) A lone worker lost its sockets' events.
- [2017](2017-seeds-that-were-not-crossed.md) Five families of seeds ignored splits and the bucket.
- [2500](2500-a-forecast-overlooked-a-delete.md) A forecast overlooked a delete, and reordered calls.
- [2501](2501-a-waiting-producer-paid-for-each-try.md) A waiting producer paid for each try.
- [2502](2502-busy-members-passed-for-idle.md) A large pool's busy members passed for idle ones.
- [2326](2326-readers-of-one-client-shared-a-pages-generation.md) Readers of one client shared a page's generation.
- [2327](2327-a-death-parked-a-job-that-had-not-caused-it.md) A death parked a job that had not caused it.
- [2328](2328-an-earlier-death-let-a-poison-message-fail-others.md) An earlier death let a poison message fail others.
- [2329](2329-a-follow-of-the-end-skipped-messages.md) A follow of the end skipped messages.
- [2330](2330-a-withdrawn-key-stayed-valid.md) A withdrawn key stayed valid.
- [2331](2331-the-browser-example-displaced-a-newer-tab.md) The browser example displaced a newer tab.
- [2332](2332-a-token-function-that-hung-was-never-asked-again.md) A token function that hung was never asked again.
- [2333](2333-threads-under-gevent-leaked-files-or-never-ran.md) Threads under gevent leaked files or never ran.
- [2335](2335-a-nearly-full-topic-waited-for-a-thousand-recounts.md) A nearly full topic waited for a thousand recounts.
- [2336](2336-loans-that-were-borrowed-ahead-starved-their-channels.md) Loans that were borrowed ahead starved their channels.
- [2337](2337-an-authority-with-other-line-ends-was-never-dropped.md) An authority with other line ends was never dropped.
- [2338](2338-a-misspelt-false-turned-insecure-on.md) A misspelt false turned insecure on.
- [2339](2339-a-joined-file-lost-its-second-authority.md) A joined file lost its second authority.
- [2340](2340-a-node-took-up-anothers-certificate.md) A node took up another's certificate.
- [2341](2341-caveats-of-clients-that-were-tried-and-stay.md) Caveats of clients that were tried and stay.
- [2342](2342-the-go-client-forgot-its-authority.md) The Go client forgot its authority.
- [2343](2343-dropped-pools-never-got-past-their-first-names.md) Dropped pools never got past their first names.
- [2344](2344-running-last-attempts-alone-caused-three-bugs.md) Running last attempts alone caused three bugs.
- [2345](2345-two-kinds-of-company-went-unnoticed.md) Two kinds of company went unnoticed.
- [2503](2503-repeated-pulls-still-choked-a-link.md) Repeated pulls still choked a narrow link.
- [2018](2018-more-tests-that-could-not-be-trusted.md) More tests that could not be trusted.
- [2019](2019-what-the-second-fixes-cost.md) What the fixes up to `973c46e2` cost.
- [2504](2504-a-kept-batch-listed-a-remnant.md) A kept batch listed a deleted Claude session's remnant.
- [2505](2505-status-misses-a-half-without-room.md) Status misses a new half whose followers have no room.
- [2506](2506-a-closing-note-hides-a-kept-session.md) A closing note hides a kept Claude session.
- [2650](2650-one-rule-for-leaps-of-most-clocks.md) Nodes missed, forgot or prolonged a leap of most clocks.
- [2651](2651-time-jumped-before-its-lead.md) The log's time jumped before it had the lead.
- [2750](2750-turns-serve-had-its-own-isolation.md) `runnel turns serve` had an isolation of its own.
- [2751](2751-sigterm-counted-against-jobs.md) SIGTERM counts against a worker's jobs. A fix was undone.
- [2752](2752-deaths-after-the-deadline.md) Deaths after a loan's deadline were not counted.
- [2753](2753-a-head-start-ignored-distance.md) A new member's head start ignored distance.
- [2754](2754-a-dead-worker-s-loans-lost-their-places.md) A dead worker's loans lost their places.
- [2755](2755-an-outage-was-charged-to-a-job.md) An outage was charged to a job.
- [2756](2756-a-handover-hid-an-overrun.md) A handover hid an overrun.
- [2600](2600-two-damaged-nodes-never-healed.md) Two nodes with damaged indexes never healed.
- [2601](2601-a-damaged-node-exited-beside-a-dead-one.md) A damaged node exited during a move while another was down.
- [2602](2602-a-missing-replica-counted-as-one-with-room.md) A node without a replica counted as a voter with room.
- [2603](2603-a-starved-node-kept-leading.md) A node that lacked CPU kept leading.
- [2604](2604-waits-that-are-still-open.md) Waits of the core that are still open.
- [2605](2605-waits-that-no-protocol-avoids.md) Waits that no protocol avoids.
- [2606](2606-a-due-split-kept-a-hung-leader.md) A leader with a hung disk kept a shard whose split was due.
- [2607](2607-one-late-entry-ended-a-stall.md) Status took one late entry for the end of a stall.
- [2608](2608-an-emptied-half-split-for-ever.md) A half that a salvage had emptied split for ever.
- [2652](2652-a-bucket-s-own-authority-was-ignored.md) `AWS_CA_BUNDLE` was ignored.
- [2653](2653-clones-of-stopped-machines-pruned.md) Clones of stopped machines pruned their original.
- [2654](2654-a-recount-forgot-the-last-count.md) A recount forgot the last count.
- [2655](2655-a-followed-leap-ended-spans.md) A leap ahead that was followed ended spans early.
- [2656](2656-a-blurred-reading-backed-a-drifted-clock.md) A blurred reading backed a drifted clock.
- [2657](2657-a-false-leap-widened-reads-for-good.md) A false leap widened reads for good.
- [2658](2658-format-6-s-times-ignored-corrected-clocks.md) Format 6's times of day ignored corrected clocks.
- [2659](2659-senders-waited-for-the-bucket-after-each-race.md) Senders waited for the bucket after each race.
- [2660](2660-limits-of-clocks-and-buckets-checked.md) The remaining limits of clocks, buckets and counts, checked.
- [2757](2757-what-pools-cannot-promise.md) What pools cannot promise, and what is only unfixed.
- [2661](2661-three-gaps-in-the-rule-for-leaps.md) Three gaps in the rule for leaps, of which one is open.
- [2507](2507-a-torn-carry-discarded-a-sound-disk.md) A crash in the middle of a carry made a node discard its sound disk.
- [2508](2508-a-split-waited-for-its-own-child.md) A split waited for a copy of its own child.
- [2509](2509-a-removed-replica-kept-its-vote-from-the-child.md) A removed replica kept its vote from its shard's child.
- [2510](2510-fresh-seeds.md) What 18,400 fresh seeds showed.
- [2511](2511-two-corrections-of-slow-clocks.md) Two corrections of slow clocks still make reads leave out messages.
- [2512](2512-three-caveats-of-clients-read-again.md) Three caveats of clients were read again.
- [2513](2513-a-late-suspension-and-a-weak-plant.md) A suspension is late in a drawn seed, and the audit missed a plant.
- [3000](3000-the-audit-saw-no-channel-exist.md) The audit saw no channel exist.
- [3250](3250-a-silent-close-at-sigterm.md) A silent close at SIGTERM lost jobs, and was undone.
- [3251](3251-a-late-reply-reached-the-next-conversation.md) A late reply or stop reached the name's next conversation.
- [3252](3252-a-skipped-run-is-noticed-by-its-lookups.md) A run that is skipped for a stored step or a reply no longer gives its answer away.
- [3253](3253-a-retry-mixed-two-answers.md) An AG-UI retry mixed two large answers.
- [3254](3254-open-bugs-of-turns-read-again.md) Open bugs of turns were read again, and three got a row and a test.
- [3300](3300-the-console-kept-a-deleted-conversation.md) The console kept showing a deleted conversation.
- [3100](3100-a-log-only-replica-committed-a-split.md) A log-only replica helped to commit a split.
- [3101](3101-status-flickered-in-a-stall.md) Status called a stalled shard serving for half a second.
- [3102](3102-four-seeds-that-the-simulator-misjudged.md) The simulator misjudged four seeds.
- [3103](3103-which-waits-are-assumptions.md) Which waits are assumptions.
- [3150](3150-a-minority-returned-before-the-corrected-clocks.md) The uncorrected nodes returned first, and ended streams early.
- [3151](3151-a-late-reading-stretched-the-bounds.md) A late reading stretched the bounds by all of its blur.
- [3152](3152-the-first-follower-left-the-majority.md) The first node to follow a leap left its majority.
- [3153](3153-a-false-return-dropped-a-correction-s-dates.md) A false return of the clocks dropped a correction's dates.
- [3154](3154-new-durations-passed-for-format-6-s.md) Durations from after an upgrade passed for format 6's times of day.
- [3001](3001-a-change-from-events-loses-part-of-a-character.md) A change from events to plain reads loses part of a character.
- [3255](3255-a-wait-cut-a-step-short.md) A wait after a run cut a step short.
- [3256](3256-a-model-s-history-had-wrong-results.md) A model's history had another call's result, and images as text.
- [3257](3257-a-page-applied-a-delta-twice.md) An AG-UI page applied a delta twice. One that attaches again still does.
- [3258](3258-keep-never-freed-a-full-conversation.md) `keep` never freed a full conversation. It still does not for a sender that serves no turns.
- [3301](3301-the-conformance-suite-timed-the-disk.md) The conformance suite timed the disk.
- [3155](3155-a-cut-let-a-minority-of-clocks-win.md) A cut let a minority of wrong clocks win.
- [3156](3156-a-step-of-the-bounds-went-unnoted.md) A step of the bounds went unnoted, and a correction's dates were dropped.
- [3157](3157-an-operator-s-time-hid-a-holder-s-span.md) An operator's time of day hid a holder's span from a leap.
- [3158](3158-a-future-cutoff-passed-for-an-erase.md) A cutoff in the future passed for an erase.
- [3259](3259-a-stop-hid-a-finished-parallel-call.md) A stop hid a parallel call that had finished.
- [3260](3260-a-disabled-tool-failed-a-replay.md) A tool that had been turned off failed a later attempt.
- [3261](3261-the-guide-s-tool-skipped-a-call.md) The guide's tool skipped an approved call if a model reused an id.
- [3002](3002-a-restored-cluster-erased-without-its-archive.md) A cluster that an earlier release had restored erased without its archive.
- [3003](3003-a-restore-drops-a-running-turn-s-text.md) A restore of an earlier backup drops a running turn's text.
- [3262](3262-a-stop-dropped-usage.md) A stop dropped the usage that a handler added while it cleaned up.
- [3263](3263-a-large-step-parked-its-conversation.md) A step that was too large for a quota ran three times.
- [3264](3264-a-folder-s-deletion-unlisted-a-newcomer.md) A folder's deletion unlisted a conversation that began meanwhile.
- [3265](3265-a-deleted-session-kept-a-subagent.md) A deleted Claude session kept its next subagent.
- [3004](3004-a-split-called-a-topic-full.md) A split called a topic full that was not.
- [3266](3266-an-approved-draft-was-written-again.md) Runs that needed a name were repeated after an approval.
- [3104](3104-a-returning-zone-on-one-machine.md) A returning zone delays calls, on one machine too.
- [3159](3159-a-late-follower-shortened-spans.md) A node that followed a leap late shortened spans.
- [3005](3005-a-removed-key-came-back.md) A removed key came back if another was added at the same moment.
- [3302](3302-a-closed-client-crashed-gevent-s-exit.md) A closed client crashed the exit of a process under gevent.
- [3160](3160-status-blamed-a-right-clock.md) Status blamed a right clock.
- [3161](3161-a-first-suspension-recounted-every-topic.md) The first suspension after an upgrade recounted every topic.
- [3105](3105-a-transfer-took-the-upper-half-for-deleted.md) A transfer took the upper half's messages for deleted.
- [3006](3006-a-namesake-got-a-skipped-run-s-answer.md) An agent's namesake got a skipped run's answer.
- [3007](3007-a-refused-client-hung-under-gevent.md) A blocking client with a bad argument hung under gevent.
- [3008](3008-four-bugs-that-the-last-tests-left-open.md) Four bugs that the last tests left open.
- [3009](3009-what-all-the-fixes-cost.md) What all the fixes since `a6452b6b` cost.
- [3010](3010-a-salvaged-copy-lacks-what-a-transfer-passed-over.md) A salvaged copy lacks what its transfer passed over.
- [3011](3011-a-node-dropped-an-empty-replica-early.md) A node dropped an empty replica before all voters knew of its move.
- [3012](3012-two-shards-never-began-to-serve.md) Two shards never began to serve.
- [3760](3760-a-held-message-that-lies-nowhere-is-missing.md) A message that a checkpoint holds, and that lies nowhere, is missing.
- [3761](3761-a-waiting-founder-lost-its-votes.md) A founder that had never served lost its votes in a restart.
- [3013](3013-the-last-check-of-the-bug-round.md) The last check of the promises after the fixes.
- [3420](3420-a-time-has-come-when-most-clocks-have-reached-it.md) A time has come when most members' clocks have reached it.
- [3421](3421-a-gap-destroys-nothing.md) A gap that no monotonic clock has measured destroys nothing.
- [4602](4602-a-refused-removal-had-had-its-effects.md) A refused removal had had its effects.
- [4603](4603-a-feed-kept-full-disks-from-being-freed.md) A feed kept full disks and quotas from being freed.
- [4604](4604-late-lines-undid-the-standby.md) Late lines undid the standby.
- [4605](4605-a-follower-s-deletion-took-the-standby-s-own-turn.md) A follower's deletion took the standby's own turn.
- [4606](4606-a-standby-kept-a-gap.md) A standby kept a gap, or lacked results.
- [4607](4607-a-refused-conversation-held-others-up.md) A conversation that the standby refused held others up.
- [4608](4608-a-line-with-more-passed-for-a-repeat.md) A line with more than the stored turn passed for a repeat.
- [4609](4609-characters-that-split-lines.md) Characters that split lines stopped a standby and a sink.
- [4610](4610-typescript-imported-a-file-that-was-not-utf-8.md) TypeScript imported a file that was not UTF-8.
- [4611](4611-an-earlier-server-wrote-no-event.md) A server of an earlier release wrote no event.
- [4612](4612-a-lost-loan-lost-its-usage.md) A drain, a suspension and a skip lost usage.
- [4613](4613-a-stop-shortened-an-answer.md) A stop shortened an answer.
- [4614](4614-the-routers-took-different-requests.md) The routers took different requests.
- [4615](4615-a-folder-s-token-read-its-namesake-s-answers.md) A folder's token read its namesake's answers.
- [4616](4616-a-wait-dropped-the-step-beside-it.md) A wait dropped the step beside it.
- [4617](4617-a-stop-crashed-a-typescript-server.md) A stop crashed a TypeScript server.
- [4618](4618-a-large-result-repeated-its-step.md) A large result repeated an HTTP handler's step for ever.
- [4625](4625-a-full-feed-passed-a-removal-s-trial.md) A full feed passed a removal's trial.
- [4626](4626-a-restore-froze-the-standby.md) A restore after fast clocks froze the standby.
- [4627](4627-a-quota-refused-a-closing.md) A topic's quota refused a deletion's closing.
- [4628](4628-an-unread-limit-refused-a-closing.md) A limit on what is unread refused a deletion's closing.
- [4629](4629-a-watcher-heard-of-a-deletion-late.md) A watcher heard of a deletion late.
- [4630](4630-a-recovered-refusal-failed-a-turn.md) A refusal that a handler had got past failed its turn.
- [4631](4631-a-postponed-takeover-lost-the-longer-answer.md) A postponed takeover lost the longer answer.
- [4632](4632-tombstones-fill-a-limit-of-channels.md) Tombstones fill a standby's limit of channels.
- [4633](4633-earlier-programs-beside-the-new-removals.md) Earlier programs beside the new removals.
- [4560](4560-streams-and-dying-workers-stopped-erasure.md) While answers were streamed and deleted, or workers died in channels that expire, no node finished an erasure.
- [4562](4562-a-purged-name-stayed-in-an-index-or-a-lease.md) A purge left names in a folder's index and under a worker's lease, and a failing bucket held up `cluster erase`.
- [4563](4563-commands-destroyed-more-than-they-were-told.md) `channel purge user1` took `user12`, an erasure took the feed's events, and a topic was deleted without a yes.
- [4564](4564-a-name-hid-reads-and-a-consumer-changed-a-topic.md) A client named `metrics` had no lines in the audit log, and a `consume` token could mark any topic for turns.
- [4565](4565-a-salvage-s-record-stopped-restores.md) A salvage without the archive's key, or one that was never ordered, had every later restore refused.
- [4566](4566-releases-did-not-see-each-other-s-backups.md) An undone upgrade's backup passed for the newest, and `34fe1255` restored past later backups and erasures.
- [4567](4567-a-restore-lost-what-its-plan-had-not-named.md) With `--accept-data-loss`, files that vanished after the plan became damaged messages in silence.
- [4568](4568-replaced-machines-went-on-serving.md) After a restore onto other addresses, the old machines came back and acknowledged messages.
- [4690](4690-a-query-saw-its-client-s-later-calls.md) A query saw its client's later calls.
- [4691](4691-one-task-s-look-freed-another-s-sends.md) One task's look at a refusal freed another's sends.
- [4692](4692-commands-committed-a-pipe-s-buffer.md) Commands committed a pipe's buffer.
- [4693](4693-consume-ended-as-refused-after-a-commit.md) `consume` ended as refused after it had committed.
- [4694](4694-the-tail-command-followed-any-generation.md) `runnel tail` followed any generation.
- [4695](4695-a-batch-hid-failed-lines.md) A batch hid its failed lines, and stored behind them.
- [4696](4696-text-was-cut-inside-characters.md) Text was cut inside characters.
- [4697](4697-a-streaming-body-was-no-ordinary-writer.md) A streaming body was no ordinary writer.
- [4698](4698-one-subject-filled-the-room-for-batches.md) One subject filled the room for batches.
- [4699](4699-a-damaged-cache-stopped-go-clients.md) A damaged cache stopped every Go client.
- [4700](4700-the-manual-s-npm-command-failed.md) The manual's npm command failed.
- [4701](4701-a-reader-waited-two-timeouts.md) A reader waited two timeouts, and a step still does.
- [4702](4702-a-busy-inbox-bore-its-thread-s-overload.md) A busy inbox bore its thread's overload.
- [4705](4705-the-retrying-fetch-never-ended.md) The retrying fetch never ended behind a refused append.
- [4500](4500-the-proxy-waited-for-the-end.md) A test's proxy waited for a connection to end.
- [4501](4501-a-reckoning-lowered-the-latest-bound.md) A reckoning lowered the latest bound on the time.
- [4570](4570-three-faults-of-an-archive-s-storage-and-clock.md) A bad sector stopped every restore and backup, a short outage blocked earlier backups, and a fast clock pruned young ones.
- [4571](4571-the-list-of-suspended-channels.md) The console's list failed from 40,000 channels on, failed others' searches, and left suspensions out.
- [4502](4502-a-page-copied-all-unsaved-records.md) Each page of a listing copied all unsaved records.
- [4503](4503-overlapping-pools-copied-a-backlog.md) Overlapping pools each copied the backlog.
- [4504](4504-short-reads-waited-behind-replays.md) Short reads waited behind long replays.
- [4505](4505-a-voter-far-behind-passed-for-ready.md) A voter that was far behind passed for ready.
- [4506](4506-status-was-healthy-beside-lost-messages.md) Status was healthy beside lost messages.
- [4507](4507-a-failed-transfer-demanded-unpacked-room.md) A failed transfer demanded room for unpacked messages, for good.
- [4508](4508-a-quiet-log-outgrew-its-work.md) A quiet log grew faster than its work said.
- [4509](4509-four-seeds-failed-for-the-judge-or-the-simulator.md) Four seeds failed for the judge or the simulator.
- [4510](4510-a-backup-revived-expired-channels.md) A quiet shard's backup revived channels that had expired.
- [4511](4511-an-upload-in-a-failover-lost-its-holds.md) An upload during a failover lost its client's holds.
- [4512](4512-a-backlog-kept-a-shard-from-opening.md) A backlog kept a client from opening a shard.
- [4703](4703-a-slow-read-stopped-its-client-s-sends.md) A slow read stopped its client's sends.
- [4704](4704-a-writer-went-on-across-a-salvage.md) A writer went on across a salvage.
- [4706](4706-an-outage-counted-as-an-attempt.md) An outage counted as a handler's attempt.
- [4707](4707-the-retrying-fetch-lost-its-timer.md) The retrying fetch lost its timer.
- [4531](4531-small-calls-put-nodes-into-a-crash-loop.md) Small calls put every node into a crash loop.
- [4532](4532-holds-outgrew-a-small-node.md) One subject's holds outgrew a small node.
- [4533](4533-a-burst-of-lookups-stopped-every-shard.md) A burst of sends to dormant channels stopped every shard.
- [4534](4534-a-hung-lookup-kept-new-clients-out.md) A hung lookup kept new clients out.
- [4535](4535-uncharged-appends-filled-a-shard-s-log.md) Appends that no quota counted filled a shard's log.
- [4550](4550-a-backlog-lost-its-records.md) A follower evicted the records that its backlog needed, which slowed a failover.
- [4644](4644-a-result-slipped-past-its-guardrail.md) A tool's typed result slipped past its guardrail, and its hidden fields reached the model.
- [4645](4645-a-call-got-a-new-key-after-a-kill.md) A call got a new id, and so a new key, after a kill.
- [4646](4646-a-rejected-answer-was-kept.md) An answer that a guardrail or a validator had rejected was kept.
- [4647](4647-an-approval-rewrote-earlier-tools.md) An approval rewrote what earlier tools had done.
- [4648](4648-a-stop-hid-a-payment.md) A stop hid a payment from the next turn's model.
- [4649](4649-bills-were-short.md) Inner and unfinished runs were not billed.
- [4650](4650-an-approval-dropped-a-tool-s-content.md) An approval dropped a Pydantic AI tool's content, and histories lacked reasoning.
- [4651](4651-outputs-that-were-no-text-were-lost.md) A tool's final output and a generated image never reached readers.
- [4652](4652-a-yes-failed-an-approval.md) The reply `true` failed approvals of Pydantic AI and of LangChain's mode `per_call`.
- [4653](4653-rate-limits-failed-or-never-ended.md) Some 429s failed their turns, and others postponed them for ever.
- [4654](4654-a-node-s-name-erased-its-key.md) A LangGraph key that had a node's name was lost at every turn.
- [4655](4655-a-graph-s-guardrails-were-ignored.md) Readers got what a graph's guardrail had rewritten or refused.
- [4656](4656-a-graph-s-thread-was-its-turn.md) A graph's `thread_id` was its turn's id.
- [4657](4657-a-subgraph-repeated-its-last-answer.md) After a takeover, a subgraph with a memory repeated the last turn's answer.
- [4658](4658-a-graph-s-state-came-back-changed.md) A graph's next turn began with changed messages and values.
- [4659](4659-a-rejected-request-had-approved-its-tool.md) An AG-UI request that got 409 had approved its tool.
- [4660](4660-a-salvage-cut-a-session-off.md) After a salvage, the Claude store cut a running session off from its start.
- [4513](4513-a-roll-deleted-a-pod-beside-an-evicted-one.md) A roll deleted a pod while another was being evicted.
- [4514](4514-a-read-began-early-before-the-roll-call.md) A read began early just after its leader's clock was set.
- [4515](4515-status-took-a-handover-for-an-outage.md) Status took a handover for an outage.
- [4516](4516-pods-with-ipv6-addresses-never-started.md) Pods with IPv6 addresses never started.
- [4572](4572-one-pack-or-full-disks-stopped-every-backup.md) One failing pack of cold history, or nearly full disks, stopped every backup.
- [4661](4661-a-retried-node-failed-at-its-step.md) A retried node that repeated a step failed its turn.
- [4770](4770-inner-runs-got-each-other-s-answers.md) An inner run got another run's stored answer.
- [4771](4771-back-references-froze-a-server.md) A context with back-references froze its server.
- [4772](4772-ordinary-contexts-failed-their-turns.md) Ordinary contexts and results failed their turns.
- [4773](4773-a-graph-s-values-were-refused.md) A graph's values that had worked were refused.
- [4774](4774-an-inner-agent-s-image-failed-its-run.md) An inner agent's large result failed its run.
- [4775](4775-a-redacted-output-was-stored-whole.md) An output that a guardrail had redacted was stored whole.
- [4776](4776-a-run-in-a-thread-was-not-billed.md) A Pydantic AI run in a tool's thread was not billed.
- [4777](4777-what-a-context-still-loses.md) Open: an agent's context does not always come back as it was.
- [4730](4730-a-copied-tool-lost-its-approval.md) A copied tool of the AI SDK lost its approval.
- [4732](4732-a-stored-result-overruled-the-application.md) A stored result overruled transforms and `prepareStep`.
- [4733](4733-the-ai-sdk-forgot-calls.md) The AI SDK's adapter forgot calls that had run.
- [4734](4734-a-cut-answer-finished-with-stop.md) A cut answer finished with "stop".
- [4735](4735-a-hung-tool-outlasted-its-timeout.md) A hung tool outlasted the SDK's timeout.
- [4736](4736-a-429-postponed-for-ever.md) A 429 postponed the AI SDK's turn for ever.
- [4737](4737-history-lacked-reasoning.md) The AI SDK's history lacked reasoning.
- [4738](4738-a-chat-dropped-an-unsent-message.md) `useRunnelChat` dropped an unsent message.
- [4739](4739-an-unsent-approval-could-not-be-taken-back.md) An unsent approval could not be taken back.
- [4740](4740-the-next-js-chat-hid-refunds-and-failures.md) The Next.js chat hid refunds and failures.
- [4741](4741-the-ai-sdk-s-fixes-had-faults-of-their-own.md) The AI SDK's fixes had faults of their own.
- [4800](4800-work-printed-one-job-for-ever.md) `work` printed one job for ever.
- [4801](4801-a-quiet-writer-was-forgotten.md) A quiet writer was forgotten.
- [4802](4802-a-slow-read-cost-a-holder-its-hold.md) A slow read cost a holder its hold.
- [4803](4803-a-slow-read-cost-a-worker-its-loan.md) A slow read cost a worker its loan.
- [4804](4804-an-abandoned-read-held-back-sends.md) An abandoned read held back sends.
- [4805](4805-a-far-caller-s-batch-got-408.md) A far caller's batch got 408.
- [4517](4517-a-backup-had-damage-repaired-singly.md) A backup had damage repaired one message at a time.
- [4575](4575-a-restore-over-staging-stopped-production.md) A restore that named only a staging cluster stopped the cluster whose archive it had used.
- [4576](4576-an-erasure-s-timeout-blocked-earlier-backups.md) An erasure that ended between its manifest and its names blocked every earlier backup.
- [4577](4577-an-unreadable-salvage-record-stopped-backups.md) One file in `salvages/` that could not be opened stopped every online backup.
- [4578](4578-a-backup-of-folders-revived-expired-channels.md) A backup of stopped folders had channels that had expired in a quiet shard.
- [4579](4579-an-interrupted-backup-filled-the-archive.md) An interrupted backup kept the room that the next one needed, and no prune removed it.
- [4518](4518-three-faults-in-the-fixes-of-erasure.md) Three faults in the fixes of erasure.
- [4519](4519-four-bugs-that-stay-open.md) Four bugs that stay open.
- [4520](4520-the-judge-did-not-know-an-unfit-disk-s-minute.md) The judge did not know an unfit disk's minute.
- [4521](4521-the-standby-s-judge-looked-in-the-wrong-order.md) The standby's judge looked in the wrong order.
- [4900](4900-a-test-s-relay-left-a-socket-open.md) A test's relay left a socket open, which failed CI now and then.
- [4901](4901-a-test-passed-by-a-race-of-two-timeouts.md) A TypeScript test passed only by a race of two timeouts.
- [4902](4902-two-threads-made-gevent-s-first-hub.md) Under gevent, a blocking client with a token function could hang or crash at its first call.
- [4961](4961-a-hook-changed-a-context-twice.md) A hook changed a context twice.
- [4962](4962-a-context-lost-changes-and-references.md) A context lost changes and references.
- [4963](4963-a-short-suspension-lost-usage.md) A short suspension lost usage.
- [4965](4965-a-watch-began-late-and-a-caller-waited.md) A watch began late, and an A2A caller waited without a limit.
- [4930](4930-a-woken-server-revived-a-deleted-conversation.md) A woken server revived a deleted conversation.
- [4931](4931-new-fields-changed-a-fingerprint.md) New fields changed a call's fingerprint.
- [4932](4932-an-erasure-passed-over-backups-of-folders.md) An erasure passed over backups of folders.
- [4933](4933-four-bugs-that-a-second-look-left-open.md) Four bugs that a second look left open.
- [5033](5033-a-slow-disk-never-said-slow-down.md) A node with a slow disk never said `slow_down`.
- [5104](5104-a-bystander-was-stranded.md) The judge of repairs knew only the damaged node's excuse.
- [5140](5140-a-task-that-had-looked-stayed-refused.md) A TypeScript task that had seen its refusal stayed refused.
- [5120](5120-a-test-of-late-messages-and-watches.md) A test of late messages and of where a watch begins.
- [5150](5150-the-refusal-of-late-messages-is-undone.md) The refusal of late messages refused plain sends, and is undone.
- [5155](5155-a-watch-must-not-hold-up-writes.md) A watch held up its client's writes, so its fix was undone.
- [5130](5130-a-context-came-back-too-eagerly.md) A context came back too eagerly.
- [5136](5136-an-edited-object-is-not-replaced.md) An object that a tool has edited and replaced is not replaced in a replay.
- [5211](5211-reads-shared-four-slots.md) A small read waited behind its client's replays, and replays waited until their deadlines.
- [5212](5212-a-fast-channel-bore-a-mild-overload.md) A fast channel bore a mild overload, and nothing was refused.
- [5213](5213-a-small-disk-stayed-full.md) A small disk stayed full after a deletion.
- [5214](5214-an-answered-follow-kept-a-lease.md) An answered follow keeps a dead holder's lease, and renewing in steps is worse.
- [5215](5215-a-repeat-was-charged-while-its-record-loaded.md) A repeat was charged while its record was being loaded.
- [5216](5216-a-hold-without-memory-was-never-lent.md) A channel whose hold had not fitted in memory was never lent.
- [5217](5217-a-restart-forgot-stored-bytes.md) A restart forgot stored bytes.
- [5218](5218-a-slow-read-cost-its-client-a-hold.md) A slow read cost its own client a hold, a loan or a lease.
- [5219](5219-an-import-filled-narrow-links.md) An import filled narrow links, and leaders stepped down.
- [5220](5220-random-mixes-at-the-limits.md) Random mixes of calls at their limits.
- [5221](5221-catching-up-filled-a-narrow-link.md) Catching up filled a narrow link, and the only leader stepped down.
- [5222](5222-three-faults-of-waiting.md) Three faults of the waiting room and of refusing reads.
- [5200](5200-a-read-began-early-while-half-were-unheard.md) A read since a time began early while half of the members were unheard.
- [5204](5204-a-log-only-replica-was-never-probed.md) A log-only replica was never sent another entry after it and its leader had restarted.
- [5205](5205-steal-stopped-a-rolling-upgrade.md) Steal on one node kept `cluster wait` from ending.
- [5360](5360-a-place-is-judged-as-its-step-found-it.md) An edited object was not replaced, since its place was judged too late.
- [5361](5361-large-changes-were-dropped-in-silence.md) Many changes that were too large together were dropped in silence.
- [5362](5362-a-subgraph-s-draft-reached-readers.md) A subgraph's draft reached readers before the graph had kept it.
- [5363](5363-a-failed-node-was-held-in-the-wrong-place.md) A failed node was held in the wrong place.
- [5364](5364-usage-lacked-the-models-of-ai-sdk-tools.md) Usage lacked the models that an AI SDK tool called.
- [5365](5365-a-stop-undid-a-graph-s-masking.md) A stop undid a graph's masking of the user's message.
- [5366](5366-a-direct-result-was-no-answer.md) A LangChain tool's direct result was no answer.
- [5367](5367-a-replay-forgot-a-delegate-s-usage.md) A replay forgot what a tool's agents had added to the run's usage.
- [5368](5368-a-pydantic-history-lost-its-own-requests.md) A Pydantic AI agent's later runs lost what its history had in its requests.
- [5369](5369-a-pydantic-tool-ran-before-its-call-was-shown.md) A Pydantic AI tool could run before the answer had its call.
- [5370](5370-a-stop-hid-an-output-function.md) A stop hid a Pydantic AI output function's call.
- [5371](5371-an-outage-passed-for-a-stalled-model.md) An outage passed for a stalled model.
- [5372](5372-an-approval-released-a-blocked-result.md) An approval let a result that a guardrail blocked into later prompts.
- [5373](5373-a-call-s-list-became-an-empty-object.md) Later prompts had an empty object for a call's list or string.
- [5375](5375-a-held-response-passed-its-stream-filter.md) A response that was held for its judges passed its stream filter.
- [5374](5374-a-hook-s-call-got-a-new-id.md) A call that a Pydantic AI hook had made got a new id after a kill.
- [5376](5376-a-takeover-reset-a-run-s-limit.md) A takeover reset a LangChain agent's run_limit.
- [5311](5311-a-step-ends-by-its-deadline.md) A step that a quota kept out outlasts its deadline, and a fix repeated tools.
- [5313](5313-a-helper-s-sends-blocked-its-caller.md) In TypeScript, a helper's refused sends blocked its caller.
- [5314](5314-an-overdraft-for-removals.md) A subject far over its token's quota could not delete beside a feed.
- [5315](5315-two-bugs-beside-earlier-programs.md) An earlier erasure deleted tombstones, and an earlier server drops a dead remover's work.
- [5316](5316-a-damaged-message-s-turn-had-no-event.md) A damaged message's turn had no event.
- [5317](5317-older-faults-of-turns-and-clients.md) A stranded outbox, a stale memory, a pipeline's second pipe, and other older faults.
- [5318](5318-a-stream-is-not-always-one-task.md) A look at a refusal left a hole in a stream that was not one task.
- [5330](5330-a-slow-route-stored-no-first-message.md) A slow route stored no first message.
- [5331](5331-a-standby-that-is-behind-passes-for-a-deletion.md) A standby that is behind passes for a deletion. It is open.
- [5262](5262-a-folder-s-mark-held-up-erasure.md) A folder's mark held up erasure during an upgrade.
- [5263](5263-replaced-machines-serve-until-they-are-called.md) Replaced machines serve until they are called.
- [5264](5264-small-faults-of-the-console.md) Small faults of the console.
- [5265](5265-two-builds-restored-one-plan-differently.md) Two builds restored one plan differently.
- [5266](5266-a-failed-erasure-took-a-living-channel.md) A failed erasure took a living channel out of every backup.
- [5377](5377-an-object-that-had-moved-came-back-as-a-copy.md) An object that had moved in its list came back as a copy.
- [5380](5380-a-moved-key-dropped-a-later-change.md) A key that had moved in its dict dropped a later change.
- [5269](5269-a-founder-got-its-share-slowly.md) A founder got its share of 1,500 shards slowly.
- [5381](5381-an-error-came-back-plain.md) An AI SDK tool's error came back as a plain Error.
- [5206](5206-two-fresh-seeds-that-stay-open.md) A read begins early beside distant peers, and an emptied node waits beside a cut link. Both are open.
- [5208](5208-slow-leaders-handed-over-to-a-full-disk.md) Slow leaders handed their shards to a full disk.
- [5390](5390-a-stop-dropped-a-repeated-text.md) A stop dropped a text that an earlier turn had too.
- [5391](5391-a-replay-passed-a-filter-of-deltas.md) A replayed text passed a filter of deltas.
- [5392](5392-a-wait-held-every-result.md) A stop at an approval lost a result that could not be the output.
- [5230](5230-a-reattach-that-waited-for-its-record.md) A reattach that waited for its record did not keep pools away.
