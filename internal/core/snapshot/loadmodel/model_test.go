package loadmodel

import (
	"strings"
	"testing"
)

// A setting says what can happen. All of it at once leaves room for two commits, so the others each go deeper into a part.
type setting struct {
	commits, faults int8

	sleeper, bounded, staleListings                 bool
	crashes, restarts, elections, strangers, losses bool
	// oneView keeps a batch from acting on an earlier stage than the last one did, as a new owner's can until the next barrier.
	oneView bool
	// anyOrder lets a row go back, so that the search goes on to a lasting harm.
	anyOrder bool
}

var (
	hotKey     = setting{commits: 4, faults: 1, crashes: true, staleListings: true}
	manyNotes  = setting{commits: 4, bounded: true}
	lateLoader = setting{commits: 3, sleeper: true, bounded: true}
	lateLeader = setting{commits: 2, sleeper: true, faults: 1, restarts: true}
	elections  = setting{commits: 2, sleeper: true, faults: 2, elections: true}
	intruders  = setting{commits: 2, faults: 1, strangers: true}
	lostRows   = setting{commits: 3, faults: 1, bounded: true, losses: true, oneView: true}
	allAtOnce  = setting{commits: 2, faults: 1, sleeper: true, bounded: true, staleListings: true, crashes: true, restarts: true, elections: true}
)

type rule int8

const (
	nothing rule = iota
	noteBeforeScan
	notesCommitWithCursor
	rememberOnlyCommitted
	noteUntilRenamed
	lastNoteBeforeFirstRead
	readNotedKeys
	deleteAbsentKeys
	deleteOnlyAsNoted
	noteEveryDeletion
	revokeDeletions
	compareCursor
	holdRereads
	mergeByColumn
	dropReplacedRows
	skipNotedPatches
	gatherSkippedPatches
	leaveNotedStubs
	writeNothingBeforeNotes
	holdLoads
	duplicateNeedsMajority
	onlyDuplicateIDIsStored
	noTransactionWhileLoading
	loadNamesStaging
	loadNamesUUID
	renameNamesItsOwn
	renameNamesTheReplaced
	dropOlderFirst
	replaceInOneStep
	rules
)

func expect(t *testing.T, name string, in setting, without rule, want harm) {
	t.Run(name, func(t *testing.T) {
		t.Parallel()
		in.anyOrder = want != none && want != outOfOrder && want != mixedRow
		got := explore(in, without)
		t.Logf("%v in %d worlds: %s", got.harm, got.worlds, strings.Join(got.steps, "; "))
		if got.harm != want {
			t.Errorf("want %v", want)
		}
	})
}

func TestNoOrderOfStepsDoesHarm(t *testing.T) {
	t.Parallel()
	for name, in := range map[string]setting{
		"a hot key": hotKey, "many notes": manyNotes, "a late loader": lateLoader, "a late leader": lateLeader,
		"elections": elections, "intruders": intruders, "lost rows": lostRows, "all at once": allAtOnce,
	} {
		expect(t, name, in, nothing, none)
	}
}

func TestEveryRuleIsNeeded(t *testing.T) {
	t.Parallel()
	cases := [rules]struct {
		name string
		in   setting
		harm harm
	}{
		noteBeforeScan:            {"lanes note before the scan", hotKey, wrongRow},
		notesCommitWithCursor:     {"notes commit with the cursor", hotKey, wrongRow},
		rememberOnlyCommitted:     {"a lane remembers only notes that have committed", hotKey, wrongRow},
		noteUntilRenamed:          {"lanes note until the rename", hotKey, wrongRow},
		lastNoteBeforeFirstRead:   {"no note follows the first re-read", hotKey, wrongRow},
		readNotedKeys:             {"noted keys are read again", hotKey, wrongRow},
		deleteAbsentKeys:          {"a key that is gone is deleted", hotKey, wrongRow},
		deleteOnlyAsNoted:         {"a key is deleted only if its note says so", lostRows, lastCopy},
		noteEveryDeletion:         {"a deletion is noted though its key has a note", hotKey, wrongRow},
		revokeDeletions:           {"a new row revokes its key's noted deletion", lostRows, lastCopy},
		compareCursor:             {"a re-read names its cursor", hotKey, wrongRow},
		holdRereads:               {"a re-read waits for its lane", hotKey, outOfOrder},
		mergeByColumn:             {"a held row takes in the partial changes that pass", hotKey, wrongRow},
		dropReplacedRows:          {"a held row gives way to a whole change", hotKey, outOfOrder},
		skipNotedPatches:          {"a partial change passes over a noted key", hotKey, mixedRow},
		gatherSkippedPatches:      {"a needless re-read gathers the partial changes", hotKey, wrongRow},
		writeNothingBeforeNotes:   {"the table stays empty until the lanes note", manyNotes, outOfOrder},
		leaveNotedStubs:           {"no load completes the stub of a noted key", manyNotes, mixedRow},
		holdLoads:                 {"a load waits for its lane", hotKey, outOfOrder},
		duplicateNeedsMajority:    {"a duplicate needs its majority", elections, wrongRow},
		onlyDuplicateIDIsStored:   {"no other error counts as stored", elections, wrongRow},
		noTransactionWhileLoading: {"no load goes to the collection that is to be replaced", hotKey, wrongRow},
		loadNamesStaging:          {"a loader that wakes after the cutover has the staging name", lateLoader, wrongRow},
		loadNamesUUID:             {"a load names the UUID", lateLoader, lateLoad},
		renameNamesItsOwn:         {"a rename names its collection", lateLeader, stuck},
		renameNamesTheReplaced:    {"a rename names what it replaces", intruders, lostCollection},
		dropOlderFirst:            {"older generations go first", lateLeader, stuck},
		replaceInOneStep:          {"the table's name is never free", hotKey, freeName},
	}
	for r := nothing + 1; r < rules; r++ {
		if cases[r].harm == none {
			t.Fatalf("rule %d has no case", r)
		}
		expect(t, cases[r].name, cases[r].in, r, cases[r].harm)
	}
}
