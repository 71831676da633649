package loadmodel

// A model is the protocol in a setting, less one rule.
type model struct {
	setting
	without rule
	next    func(step string, w *world)
	scratch world
}

func (m *model) keeps(r rule) bool { return m.without != r }

func (m *model) steps(w *world) {
	m.write(w)
	m.lead(w)
	m.deliver(w)
	m.load(w)
	m.sleep(w)
	m.replay(w)
	m.readAgain(w)
	if w.faults < m.faults {
		m.fail(w)
	}
}

// step offers the world that a change makes of w, if it can happen.
func (m *model) step(w *world, name string, can bool, change func(w *world)) {
	if can {
		m.scratch = *w
		change(&m.scratch)
		m.next(name, &m.scratch)
	}
}

var kindNames = [...]string{"put", "patch", "remove", "arrive", "truncate or attach", "rewrite", "change a child"}

func (m *model) write(w *world) {
	m.step(w, "the primary shows a commit", w.visible < w.end, func(w *world) { w.visible++ })
	m.step(w, "the standby replays", m.standby && w.replayed < w.end, func(w *world) { w.replayed++ })
	if w.end == m.commits || w.stage >= cutOver {
		return
	}
	for _, k := range m.kinds {
		for task := m.firstTask(); task < 2; task++ {
			c, ok := commitOf(w, k, task)
			m.step(w, kindNames[k], ok, func(w *world) {
				w.end++
				if w.log[w.end] = c; !m.showsLate {
					w.visible = w.end
				}
			})
		}
	}
}

// firstTask is the first that the row can be in. In key order it stays in the second.
func (m *model) firstTask() int8 {
	if m.pageOrder {
		return 0
	}
	return 1
}

func commitOf(w *world, k kind, task int8) (commit, bool) {
	c, n := w.log[w.end], w.end+2
	existed := c.row.exists()
	c.kind, c.task = k, task
	switch k {
	case put, arrive:
		c.row = row{n, n}
		return c, k == put || !existed
	case patch:
		c.row.short = n
	case remove:
		c.row, c.task = row{}, 1
	case child:
		c.row.long = n
	case rewrite, bulk:
		if k == rewrite {
			c.file++
		} else if c.row = (row{n, n}); existed {
			c.row = row{}
		}
		once := true // each costs a generation
		for _, earlier := range w.log {
			once = once && earlier.kind != bulk && earlier.kind != rewrite
		}
		return c, once
	}
	return c, existed
}

// snapshot is the last commit that a read sees.
func (m *model) snapshot(w *world) int8 {
	if m.standby {
		return w.replayed
	}
	return w.visible
}

// shows reports whether reads are known to see a commit.
func (m *model) shows(w *world, at int8, waits rule) bool {
	if !m.keeps(waitForStandby) {
		return w.visible >= at
	}
	return m.snapshot(w) >= at || !m.keeps(waits)
}

func (m *model) restart(w *world) {
	w.generation++
	w.stage, w.chunks, w.file, w.watermark = creating, [2]chunk{}, 0, 0
}

// dropOlder reports whether a generation is left to drop.
func (m *model) dropOlder(w *world) (left bool) {
	for g := int8(1); g < w.generation && m.keeps(dropOlderFirst); g++ {
		if w.temporary[g].uuid == g && (g == w.generation-1 || m.keeps(dropEveryOlder)) {
			left = true
			m.step(w, "drop an older generation", w.stage == creating, func(w *world) { w.temporary[g] = collection{} })
		}
	}
	return left
}

func (m *model) lead(w *world) {
	g := w.generation
	m.step(w, "a new generation", w.lane.spoiled && w.lane.generation == g, m.restart)
	older := m.dropOlder(w)
	m.step(w, "create", w.stage == creating && !older, func(w *world) {
		w.temporary[g] = collection{uuid: g, guarded: m.keeps(guardBeforeRename)}
		w.stage, w.file, w.replaces[g] = scanning, w.log[m.snapshot(w)].file, w.real.uuid
		w.halted = w.halted || w.real.uuid == strangers
	})
	loaded := w.stage == scanning && w.chunks[0].stored && w.chunks[1].stored
	m.step(w, "send the rename", loaded && !w.halted, func(w *world) {
		if w.stage, w.sent[g] = renaming, true; !m.keeps(watermarkAfterRename) {
			w.watermark = w.end
		}
		if !m.keeps(replaceInOneStep) {
			w.real, w.replaces[g] = collection{}, 0
		}
	})
	m.step(w, "see the rename, and take the watermark", w.stage == renaming && w.real.uuid == g, func(w *world) {
		if w.stage = settling; m.keeps(watermarkAfterRename) && m.keeps(noteToWatermark) {
			w.watermark = w.end
		}
	})
	isLive := w.lane.generation == g && w.lane.phase == live
	m.step(w, "the rival is read again", w.stage >= settling && w.staleRival, func(w *world) { w.staleRival = false })
	settled := !w.lane.noted && !w.staleRival
	m.step(w, "build the unique index", w.stage == settling && isLive && (settled || !m.keeps(uniqueIndexLast)), func(w *world) {
		if w.stage = indexed; w.staleRival && w.real.docs[0].short > 1 {
			w.harm = falseDuplicate
		}
	})
	drained := w.lane.at == w.end && !w.halted
	m.step(w, "cut over", w.stage == indexed && isLive && settled && drained, func(w *world) { w.stage = cutOver })
	m.step(w, "the application deletes the row", w.stage == cutOver, func(w *world) { w.stage, w.real.docs = served, [2]row{} })
}

// deliver has a leader's commands arrive, at any time and any number of times.
func (m *model) deliver(w *world) {
	for g := int8(1); g <= w.generation; g++ {
		from := w.temporary[g]
		ours := from.uuid == g || from.uuid != 0 && !m.keeps(renameNamesItsOwn)
		expected := w.real.uuid == w.replaces[g] || !m.keeps(renameNamesTheReplaced)
		m.step(w, "the rename arrives", w.sent[g] && ours && expected, func(w *world) {
			if w.real.uuid == strangers {
				w.harm = lostCollection
			}
			w.real, w.temporary[g] = from, collection{}
			w.real.unsure = false
		})
		created := g < w.generation || w.stage > creating
		m.step(w, "a late create", m.lateCreates && created && from.uuid == 0, func(w *world) {
			w.temporary[g] = collection{uuid: remade, guarded: true}
		})
	}
}

// mayScan says whether a task of the current generation may read. In key order, only the key's own range waits for it.
func (m *model) mayScan(w *world, task int8) bool {
	if w.stage < scanning {
		return false
	}
	if task == 0 && (!m.pageOrder || !m.keeps(rangesOnlyInKeyOrder)) || !m.keeps(noteBeforeScan) {
		return true
	}
	return w.lane.generation == w.generation && m.shows(w, w.lane.since, scanWaitsToSee)
}

func (m *model) load(w *world) {
	if w.stage != scanning {
		return
	}
	into, seen := w.temporary[w.generation], w.log[m.snapshot(w)]
	m.step(w, "a majority has the document", into.unsure, func(w *world) { w.temporary[w.generation].unsure = false })
	for task := range int8(2) {
		c := w.chunks[task]
		m.step(w, "read a chunk", !c.read && m.mayScan(w, task), func(w *world) {
			if seen.file != w.file && m.keeps(checkFileNode) {
				m.restart(w)
				return
			}
			if w.chunks[task].read = true; seen.task == task {
				w.chunks[task].row = seen.row
			}
			w.chunks[task].stored = !w.chunks[task].row.exists()
			w.staleRival = w.staleRival || m.rival && task == 0 && seen.row.short == 1
		})
		m.step(w, "insert a chunk", c.read && !c.stored, func(w *world) {
			duplicate := into.docs[m.shardOf(c.row)].exists()
			m.insert(w, w.generation, c.row)
			if !w.temporary[w.generation].unsure || duplicate && !m.keeps(duplicateNeedsMajority) {
				w.chunks[task] = chunk{read: true, stored: true}
			}
		})
	}
}

func (m *model) insert(w *world, generation int8, r row) {
	into := &w.temporary[generation]
	switch {
	case into.uuid == generation:
	case w.real.uuid == generation && !m.keeps(loadNamesTemporary):
		if w.stage != served { // this loader sleeps until after the cutover
			return
		}
		into = &w.real
	case !m.keeps(loadNamesUUID):
		w.harm = lateLoad
	default:
		return
	}
	if doc := &into.docs[m.shardOf(r)]; !doc.exists() {
		*doc, into.unsure = r, m.elections
	}
}

func (m *model) sleep(w *world) {
	seen := w.log[m.snapshot(w)]
	reads := m.sleeper && w.sleeper.generation == 0 && seen.row.exists() && m.mayScan(w, seen.task)
	m.step(w, "the sleeper reads", reads, func(w *world) { w.sleeper.generation, w.sleeper.row = w.generation, seen.row })
	m.step(w, "the sleeper's insert arrives", w.sleeper.generation != 0, func(w *world) { m.insert(w, w.sleeper.generation, w.sleeper.row) })
}

func (m *model) replay(w *world) {
	l := w.lane
	m.step(w, "the lane begins to note", l.generation < w.generation, func(w *world) {
		w.lane, w.reread = lane{generation: w.generation, at: l.at, since: l.at, phase: noting}, reread{}
	})
	passed := w.stage >= settling && l.generation == w.generation && l.at >= w.watermark
	m.step(w, "the lane goes live", l.phase == noting && passed, func(w *world) { w.lane.phase, w.lane.since = live, 0 })
	for from := range w.end { // any batch may come late, or again
		accepted := from == l.at || from < l.at && l.phase == live && !m.keeps(compareCursor)
		m.step(w, "a batch commits", accepted, func(w *world) {
			w.lane.at = max(l.at, from+1)
			m.pass(w, w.log[from+1])
		})
	}
}

func (m *model) pass(w *world, c commit) {
	switch {
	case w.lane.phase == waiting, c.kind == rewrite:
	case c.kind == bulk:
		if m.keeps(bulkRestarts) {
			w.lane.phase, w.lane.spoiled, w.reread = waiting, true, reread{}
		}
	case w.lane.phase == noting:
		if w.lane.noted = w.lane.noted || c.kind != child; m.everyVersion {
			w.harm = lostVersion
		}
	default:
		m.apply(w, c)
		if w.reread.begun {
			m.merge(w, c)
		}
	}
}

// apply does not ask whether the key is noted, so the notes need no index.
func (m *model) apply(w *world, c commit) {
	doc := &w.real.docs[m.shardOf(c.row)]
	if old := &w.real.docs[m.shardOf(w.log[w.lane.at-1].row)]; old != doc { // the log names the shard that the row leaves
		*doc, *old = *old, row{}
	}
	switch {
	case c.kind == arrive:
		w.lane.noted = w.lane.noted || m.keeps(noteArrivals)
	case c.kind != patch:
		*doc = c.row
	case doc.exists():
		doc.short = c.row.short
	}
}

func (m *model) merge(w *world, c commit) {
	switch r := &w.reread; {
	case c.kind == arrive && m.keeps(arrivalVoidsRead):
		*r = reread{}
	case c.kind == patch && !m.keeps(mergeDontRetry):
		*r = reread{}
		w.wasted++
	case !m.keeps(mergeLaterChanges):
	case c.kind == patch || c.kind == arrive:
		r.later.short = c.row.short
	default:
		r.later, r.whole = c.row, true
	}
}

func (m *model) readAgain(w *world) {
	r := w.reread
	if w.stage >= cutOver { // the seal refuses a lane's batches
		return
	}
	// A key may be on several pages of notes, so it is also read when it is right already.
	m.step(w, "begin a re-read", w.lane.phase == live && !r.begun && m.keeps(readNotedKeys), func(w *world) {
		w.reread = reread{begun: true, from: w.lane.at}
	})
	m.step(w, "forget the notes", w.lane.phase == live && !m.keeps(readNotedKeys), func(w *world) { w.lane.noted = false })
	m.step(w, "the source answers", r.begun && !r.answered && m.shows(w, r.from, rereadWaitsToSee), func(w *world) {
		w.reread.answered, w.reread.from, w.reread.high, w.reread.found = true, 0, w.end, w.log[m.snapshot(w)].row
	})
	m.step(w, "the re-read commits", r.answered && (w.lane.at >= r.high || !m.keeps(holdToHighWatermark)), func(w *world) {
		if r.whole {
			r.found = r.later
		} else if r.later.exists() {
			r.found.short = r.later.short
		}
		if r.found.exists() || m.keeps(deleteAbsentKeys) {
			w.real.docs[m.shardOf(r.found)] = r.found
		}
		w.lane.noted, w.reread = false, reread{}
	})
}

func (m *model) fail(before *world) {
	counted := *before
	counted.faults++
	w, g := &counted, before.generation
	m.step(w, "the lane's owner dies", m.crashes, func(w *world) {
		w.reread, w.lane.noted = reread{}, w.lane.noted && m.keeps(notesCommitWithCursor)
	})
	m.step(w, "the leader gives the generation up", m.restarts && w.stage < cutOver, m.restart)
	m.step(w, "the notes reach their bound", m.restarts && w.lane.phase == noting, func(w *world) {
		if w.lane.noted = false; m.keeps(boundEndsGeneration) {
			w.lane.phase, w.lane.spoiled = waiting, true
		}
	})
	m.step(w, "an election rolls the document back", w.temporary[g].unsure, func(w *world) {
		w.temporary[g].docs, w.temporary[g].unsure = [2]row{}, false
	})
	for task, c := range w.chunks {
		m.step(w, "an insert fails for another reason", m.elections && c.read && !c.stored, func(w *world) {
			w.chunks[task] = chunk{read: !m.keeps(onlyDuplicateIDIsStored), stored: !m.keeps(onlyDuplicateIDIsStored)}
		})
	}
	m.step(w, "a stranger writes under the temporary name", m.strangers && w.temporary[g].uuid == g, func(w *world) {
		w.temporary[g].docs[0], w.halted = row{-1, -1}, m.keeps(watchTemporaryNames)
	})
	m.step(w, "a stranger's collection takes the real name", m.strangers && w.real.uuid == placeholder, func(w *world) {
		w.real, w.halted = collection{uuid: strangers}, true
	})
}
