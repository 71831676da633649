// Package loadmodel tries every order of the steps of a load under a temporary name, which replay never meets.
// It follows one key and its lane. Other keys only make the leader wait longer, but for one rival for a unique value.
package loadmodel

// A row has a short column and a long one, which the log leaves out unless it changes.
// Each holds the number of the commit that wrote it, plus one. The zero row is absent.
type row struct{ short, long int8 }

func (r row) exists() bool { return r != row{} }

type kind int8

const (
	put     kind = iota // an insert, or an update that logs every column
	patch               // an update that logs only the short column
	remove              // a delete, or a change of the key to another
	arrive              // a change of another key to this one, which logs only the short column
	bulk                // a TRUNCATE, or a partition that comes or goes: the log names no key
	rewrite             // rows move to a new file, and the log has nothing
	child               // an embedded row changes, which the log gives under another table
)

// A commit also has the source's table as it left it.
type commit struct {
	kind       kind
	row        row
	task, file int8 // task is the one whose pages or keys include the row
}

type stage int8

const (
	creating stage = iota
	scanning
	renaming
	settling
	indexed
	cutOver
	served // the application has deleted the row on the target
)

type phase int8

const (
	waiting phase = iota
	noting
	live
)

// A lane is what commits with the cursor.
type lane struct {
	generation, at, since int8
	phase                 phase
	noted, spoiled        bool
}

// A reread is in the memory of the lane's owner.
type reread struct {
	begun, answered bool
	from, high      int8
	found           row
	// later has the columns that the lane has passed since the read began. If whole, it is all there is to the row.
	later row
	whole bool
}

type chunk struct {
	read, stored bool
	row          row
}

// UUIDs. A generation's collection has the generation's number.
const (
	placeholder int8 = 10 + iota
	remade           // by a late create or insert
	strangers
)

type collection struct {
	uuid    int8   // zero if the name is free
	docs    [2]row // by shard
	guarded bool
	unsure  bool // the document is on no majority
}

const (
	mostCommits     = 4
	mostGenerations = 3
)

type world struct {
	log [mostCommits + 1]commit
	// A commit is logged before the primary shows it, and a standby replays it in its own time.
	end, visible, replayed int8

	generation, file, watermark int8
	stage                       stage
	chunks                      [2]chunk
	// replaces has the UUID that each generation's rename expects under the real name. Once sent, it may come at any time.
	replaces [mostGenerations + 1]int8
	sent     [mostGenerations + 1]bool

	// The sleeper is a loader that has lost its task. It reads once, and its insert may come at any time, and often.
	sleeper struct {
		generation int8
		row        row
	}

	lane   lane
	reread reread
	// wasted counts the reads that were thrown away with no crash or change of key to blame.
	wasted int8

	temporary [mostGenerations + 1]collection
	real      collection

	// staleRival says that the copy has a noted row with the unique value which this key has taken since.
	staleRival bool
	// halted says that a stranger's doing is on record, and is the operator's to settle.
	halted bool
	faults int8
	harm   harm
}

type harm int8

const (
	none harm = iota
	wrongRow
	lostVersion
	lateLoad
	openName
	lostCollection
	falseDuplicate
	neverSettles
	stuck
)

func (h harm) String() string {
	return [...]string{
		"no harm", "a wrong row", "a lost version", "a late load is stored", "the real name takes the application's writes",
		"a stranger's collection is dropped", "an index meets a false duplicate", "a hot key never settles", "no way to a cutover",
	}[h]
}

// harmIn is what must never be true.
func (m *model) harmIn(w *world) harm {
	var want [2]row
	if r := w.log[w.lane.at].row; w.stage != served {
		want[m.shardOf(r)] = r
	}
	settled := w.lane.generation == w.generation && w.lane.phase == live && !w.lane.noted
	switch {
	case w.harm != none || w.halted:
		return w.harm
	case w.stage < cutOver && !w.real.guarded:
		return openName
	case (settled || w.stage >= cutOver) && w.real.docs != want:
		return wrongRow
	case w.wasted > 0 && w.wasted == m.commits-1: // one write noted the key, and each other has cost a read
		return neverSettles
	}
	return none
}

func (m *model) shardOf(r row) int8 {
	if m.shardsByColumn {
		return r.short % 2
	}
	return 0
}
