// Package loadmodel tries every order of the steps of a staged load: see side.Stager.
// It follows one key and its lane. Other keys only make the leader wait longer.
package loadmodel

import "slices"

// A row has a short column and a long one, which the log leaves out unless it changes.
// Each holds the number of the commit that wrote it, plus one. The zero row is absent.
type row struct{ short, long int8 }

func (r row) exists() bool { return r != row{} }

type kind int8

const (
	put    kind = iota // an insert, an update that logs every column, or a change of another key to this one
	patch              // an update that logs only the short column
	remove             // a delete, or a change of the key to another
)

// A commit also has the row as it left it.
type commit struct {
	kind kind
	row  row
}

// A step is how far the leader has come with a generation.
type step int8

const (
	wiping step = iota
	opening
	open
	closing
	clean
	cutOver
	served // the application has deleted the row on the target
)

// A stage is that of the table's stored record.
type stage int8

const (
	unstaged stage = iota
	loading
	renamed
	landed
)

// A lane is what commits with the cursor.
type lane struct {
	at    int8
	noted bool
	// gone says that the key's last change is a noted deletion.
	gone bool
}

// A read is the row as a loader or a lane found it, at the commit high.
type read struct {
	generation, high int8
	row              row
}

// A document is a row, a marker, or a stub, which is a marker with a short column.
type document struct {
	row
	marked bool
}

// UUIDs. A generation's staging collection has the generation's number.
const (
	first  int8 = 10 + iota
	remade      // by a late create
	strangers
)

type collection struct {
	uuid   int8 // zero if the name is free
	doc    document
	unsure bool // the document is on no majority
}

const mostCommits, mostGenerations = 4, 2

type world struct {
	// The log gives no commit before reads see it.
	log [mostCommits + 1]commit
	end int8

	generation int8
	step       step
	// A transaction may act on any stage from floor, which is that of the latest barrier, to stage.
	stage, floor stage
	// acted is the stage of the lane's last batch, under oneView.
	acted stage
	// replaces has the UUID that each generation's rename expects under the table's name. Once sent, it may come at any time.
	replaces [mostGenerations + 1]int8
	sent     [mostGenerations + 1]bool

	// The sleeper is a loader that has lost its task. It reads once, and its load may come at any time, and often.
	chunk, sleeper read
	stored         bool

	lane lane
	// These are in the memory of the lane's owner. A re-read is needless if the table has its row without it.
	reread               read
	remembered, needless bool
	// gathered is the short column of the last partial change that has passed a needless re-read.
	gathered int8

	staging [mostGenerations + 1]collection
	own     collection
	// shown has the latest of each column that the table has had in this generation. A deletion counts as the commit that made it.
	shown row

	faults int8
	// lost says that the source has lost the row, with nothing in the log.
	lost bool
	// halted says that a stranger's doing is the operator's to settle.
	halted bool
	harm   harm
}

type harm int8

const (
	none harm = iota
	wrongRow
	outOfOrder
	mixedRow
	lateLoad
	freeName
	lostCollection
	lastCopy
	stuck
)

func (h harm) String() string {
	return [...]string{
		"no harm", "a wrong row", "a row goes back", "a row that the source never had", "a late load makes a collection",
		"the table's name is free for the application's writes", "a stranger's collection is dropped", "the last copy of a row is deleted", "no way to a cutover",
	}[h]
}

// present is the row as a read finds it.
func (w *world) present() row {
	if w.lost {
		return row{}
	}
	return w.log[w.end].row
}

// show takes in the table's document, whose columns may only move on through the log.
func (w *world) show(before collection) {
	doc := w.own.doc
	switch {
	case w.step == wiping || w.step == served || w.halted || w.lost:
		w.shown = row{}
	case doc.exists():
		if doc.short < w.shown.short || !doc.marked && doc.long < w.shown.long {
			w.harm = outOfOrder
		} else if !doc.marked && !slices.ContainsFunc(w.log[:], func(c commit) bool { return c.row == doc.row }) {
			w.harm = mixedRow
		}
		w.shown = row{doc.short, max(doc.long, w.shown.long)}
	case before.doc.exists() && w.shown.exists():
		for w.log[w.shown.short-1].row.exists() {
			if w.shown.short > w.end {
				w.harm = outOfOrder
				return
			}
			w.shown.short++
		}
	}
}

// harmIn is what must never be true.
func harmIn(w *world) harm {
	want := w.log[w.lane.at].row
	if w.step == served {
		want = row{}
	}
	switch {
	case w.harm != none || w.halted:
		return w.harm
	case w.own.uuid == 0:
		return freeName
	case w.lost: // the sweep reports what is left of it
		return none
	case w.step >= clean && w.own.doc != document{row: want}:
		return wrongRow
	}
	return none
}
