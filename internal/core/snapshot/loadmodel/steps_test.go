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
	m.land(w)
	m.deliver(w)
	m.load(w)
	if w.step < cutOver { // the seal refuses a lane's batches
		m.replay(w)
		m.readAgain(w)
	}
	if w.faults < m.faults {
		m.fail(w)
	}
}

// step offers the world that a change makes of w, if it can happen.
func (m *model) step(w *world, name string, can bool, change func(w *world)) {
	if can {
		m.scratch = *w
		change(&m.scratch)
		if !m.anyOrder {
			m.scratch.show(w.own)
		}
		m.next(name, &m.scratch)
	}
}

func (m *model) write(w *world) {
	old, n, can := w.log[w.end].row, w.end+2, w.end < m.commits && w.step < cutOver && !w.lost
	add := func(name string, can bool, c commit) {
		m.step(w, name, can, func(w *world) { w.end++; w.log[w.end] = c })
	}
	add("put", can, commit{put, row{n, n}})
	add("patch", can && old.exists(), commit{patch, row{n, old.long}})
	add("remove", can && old.exists(), commit{remove, row{}})
}

func (m *model) lead(w *world) {
	g := w.generation
	older := g > 1 && w.staging[g-1].uuid == g-1 && m.keeps(dropOlderFirst)
	m.step(w, "drop the older generation", w.step == wiping && older, func(w *world) { w.staging[g-1] = collection{} })
	m.step(w, "wipe, and make the staging collection", w.step == wiping && !older, func(w *world) {
		w.own.doc, w.staging[g], w.replaces[g] = document{}, collection{uuid: g}, w.own.uuid
		w.step, w.stage, w.halted = opening, loading, w.own.uuid == strangers
	})
	m.step(w, "a barrier", w.floor < w.stage, func(w *world) { w.floor = w.stage })
	m.step(w, "open the gate", w.step == opening && (w.floor == loading || !m.keeps(noteBeforeScan)), func(w *world) { w.step = open })
	m.step(w, "close the gate", w.step == open && w.stored, func(w *world) { w.step = closing })
	read := !w.lane.noted || !m.keeps(readNotedKeys)
	m.step(w, "find no notes, and remove the markers", w.step == closing && w.floor == landed && read, func(w *world) {
		if w.step = clean; w.own.doc.marked {
			w.own.doc = document{}
		}
	})
	m.step(w, "cut over", w.step == clean && w.lane.at == w.end && !w.halted, func(w *world) { w.step = cutOver })
	m.step(w, "the application deletes the row", w.step == cutOver, func(w *world) { w.step, w.own.doc = served, document{} })
}

// land may come while the gate is open, which is what happens when the notes reach their bound.
func (m *model) land(w *world) {
	g := w.generation
	due := w.stage == loading && (w.step == closing || w.step == open && m.bounded)
	m.step(w, "send the rename", due && !w.sent[g] && !w.halted, func(w *world) {
		if w.sent[g] = true; !m.keeps(replaceInOneStep) {
			w.own, w.replaces[g] = collection{}, 0
		}
	})
	m.step(w, "store that it is done", due && w.sent[g] && (w.own.uuid == g || !m.keeps(noteUntilRenamed)), func(w *world) { w.stage = renamed })
	m.step(w, "hand the notes over", w.stage == renamed && (w.floor == renamed || !m.keeps(lastNoteBeforeFirstRead)), func(w *world) { w.stage = landed })
}

// deliver has a leader's commands arrive, at any time and any number of times.
func (m *model) deliver(w *world) {
	for g := int8(1); g <= w.generation; g++ {
		from := w.staging[g]
		ours := from.uuid == g || from.uuid != 0 && !m.keeps(renameNamesItsOwn)
		expected := w.own.uuid == w.replaces[g] || !m.keeps(renameNamesTheReplaced)
		m.step(w, "the rename arrives", w.sent[g] && ours && expected, func(w *world) {
			if w.own.uuid == strangers {
				w.harm = lostCollection
			}
			w.own, w.staging[g] = collection{uuid: from.uuid, doc: from.doc}, collection{}
		})
		created := g < w.generation || w.step > wiping
		m.step(w, "a late create", m.restarts && created && from.uuid == 0, func(w *world) { w.staging[g].uuid = remade })
	}
}

func (m *model) load(w *world) {
	g := w.generation
	now := read{g, w.end, w.present()}
	m.step(w, "read the chunk", w.step == open && !w.stored && w.chunk.generation == 0, func(w *world) { w.chunk = now })
	m.step(w, "the sleeper reads", m.sleeper && w.step == open && w.sleeper.generation == 0 && now.row.exists(), func(w *world) { w.sleeper = now })
	m.step(w, "a majority has the document", w.staging[g].unsure, func(w *world) { w.staging[g].unsure = false })
	for i, r := range [2]read{w.chunk, w.sleeper} {
		if r.generation == 0 || r.high > w.lane.at && m.keeps(holdLoads) {
			continue
		}
		done := func(w *world, stored bool) {
			if i == 0 && stored {
				w.chunk, w.stored = read{}, true
			}
		}
		m.step(w, "a plain insert arrives", true, func(w *world) { done(w, m.insert(w, r)) })
		takes := r.generation == g && w.step == open && (w.stage > loading || !m.keeps(noTransactionWhileLoading))
		m.step(w, "a load commits under the gate", takes, func(w *world) {
			if doc := &w.own.doc; *doc == (document{}) {
				doc.row = r.row
			} else if doc.marked && doc.exists() && r.row.exists() && (!w.lane.noted || !m.keeps(leaveNotedStubs)) {
				*doc = document{row: row{doc.short, r.row.long}}
			}
			done(w, true)
		})
	}
}

// insert reports whether the loader takes the row for stored.
func (m *model) insert(w *world, r read) bool {
	into := &w.staging[r.generation]
	switch {
	case !r.row.exists():
		return true
	case into.uuid == r.generation:
	case w.own.uuid == r.generation && w.step == served && !m.keeps(loadNamesStaging):
		into = &w.own
	case !m.keeps(loadNamesUUID):
		w.harm = lateLoad
		return false
	default:
		return false
	}
	duplicate := into.doc.exists()
	if !duplicate {
		into.doc.row, into.unsure = r.row, m.elections
	}
	return !into.unsure || duplicate && !m.keeps(duplicateNeedsMajority)
}

func (m *model) replay(w *world) {
	for acted := max(w.floor, w.acted); acted <= w.stage; acted++ {
		pass := func(w *world) {
			if m.oneView {
				w.acted = acted
			}
			if w.lane.at++; w.step > wiping && (acted > unstaged || !m.keeps(writeNothingBeforeNotes)) {
				m.apply(w, w.log[w.lane.at], acted)
			}
		}
		m.step(w, "a batch commits", w.lane.at < w.end, func(w *world) { pass(w); m.merge(w, w.log[w.lane.at]) })
		m.step(w, "another owner's batch commits", w.lane.at < w.end && w.reread.generation != 0, func(w *world) {
			if pass(w); m.keeps(compareCursor) { // it can never commit
				w.reread, w.needless, w.gathered = read{}, false, 0
			}
		})
	}
}

// merge brings a held re-read up to a change that its owner has applied.
func (m *model) merge(w *world, c commit) {
	switch {
	case w.reread.generation == 0:
	case c.kind != patch:
		if m.keeps(dropReplacedRows) {
			w.reread.row, w.needless, w.gathered = row{}, true, 0
		}
	case w.needless:
		if m.keeps(gatherSkippedPatches) {
			w.gathered = c.row.short
		}
	case w.reread.row.exists() && m.keeps(mergeByColumn):
		w.reread.row.short = c.row.short
	}
}

func (m *model) apply(w *world, c commit, acted stage) {
	marking := w.step < clean
	if c.kind == put && m.keeps(revokeDeletions) {
		w.lane.gone = false
	}
	switch doc := &w.own.doc; {
	case acted == loading:
		notes := !w.remembered || c.kind == remove && m.keeps(noteEveryDeletion)
		w.lane.noted, w.lane.gone, w.remembered = w.lane.noted || notes, w.lane.gone || notes && c.kind == remove, true
	case c.kind == put:
		*doc = document{row: c.row}
	case c.kind == remove:
		*doc = document{marked: marking}
	case w.lane.noted && m.keeps(skipNotedPatches):
	case doc.exists():
		doc.short = c.row.short
	case !doc.marked && marking:
		*doc = document{row{short: c.row.short}, true}
	}
}

// readAgain holds what it has read until the lane has passed it.
func (m *model) readAgain(w *world) {
	r, listed := w.reread, w.lane.noted || m.staleListings
	m.step(w, "read the noted key", w.stage == landed && listed && r.generation != w.generation, func(w *world) {
		now := w.present()
		w.reread, w.needless, w.gathered = read{w.generation, w.end, now}, now.exists() && w.own.doc == document{row: now}, 0
	})
	due := r.generation != 0 && (r.high <= w.lane.at || !m.keeps(holdRereads))
	accepted := w.lane.noted && r.generation == w.generation
	for acted := w.floor; acted <= w.stage; acted++ {
		m.step(w, "the re-read commits", due && accepted, func(w *world) {
			needless, gathered, gone := w.needless, w.gathered, w.lane.gone
			w.lane.noted, w.lane.gone, w.reread, w.needless, w.gathered = false, false, read{}, false, 0
			switch {
			case gathered != 0:
				m.apply(w, commit{patch, row{short: gathered}}, acted)
			case needless:
			case r.row.exists():
				m.apply(w, commit{put, r.row}, acted)
			case !gone && m.keeps(deleteOnlyAsNoted):
			case m.keeps(deleteAbsentKeys):
				if w.own.doc.exists() && w.log[w.lane.at].row.exists() && w.lost {
					w.harm = lastCopy
				}
				m.apply(w, commit{kind: remove}, acted)
			}
		})
	}
}

func (m *model) fail(before *world) {
	counted := *before
	counted.faults++
	w, g := &counted, before.generation
	m.step(w, "the lane's owner dies", m.crashes, func(w *world) {
		w.remembered, w.lane.noted = false, w.lane.noted && m.keeps(notesCommitWithCursor)
	})
	m.step(w, "a batch fails after it has made its notes", m.crashes && w.stage == loading && w.lane.at < w.end, func(w *world) {
		w.remembered = w.remembered || !m.keeps(rememberOnlyCommitted)
	})
	m.step(w, "a TRUNCATE or a recopy starts a generation", m.restarts && w.step < cutOver && g < mostGenerations, func(w *world) {
		w.generation++
		w.step, w.stage, w.floor, w.chunk, w.stored, w.lane, w.remembered = wiping, unstaged, unstaged, read{}, false, lane{at: w.lane.at}, false
	})
	m.step(w, "the source loses the row", m.losses && w.present().exists() && w.step < cutOver, func(w *world) { w.lost = true })
	m.step(w, "an election rolls the document back", w.staging[g].unsure, func(w *world) { w.staging[g] = collection{uuid: g} })
	m.step(w, "an insert fails for another reason", m.elections && w.chunk.generation != 0, func(w *world) {
		w.chunk, w.stored = read{}, !m.keeps(onlyDuplicateIDIsStored)
	})
	m.step(w, "a stranger's collection takes the table's name", m.strangers && w.own.uuid == first, func(w *world) {
		w.own, w.halted = collection{uuid: strangers}, true
	})
}
