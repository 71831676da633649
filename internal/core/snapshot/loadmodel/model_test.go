package loadmodel

import (
	"strings"
	"testing"
)

// A setting says what can happen. All of it at once leaves room for one commit, so the others each go deeper into a part.
type setting struct {
	commits, faults int8
	kinds           []kind

	pageOrder, showsLate, standby, sleeper, lateCreates, rival bool
	crashes, restarts, elections, strangers                    bool
	// Tables of these shapes may not be loaded this way.
	everyVersion, shardsByColumn bool
}

var (
	keyed = []kind{put, patch, remove, arrive}

	hotKey      = setting{commits: 4, kinds: keyed, faults: 1, crashes: true}
	movedRows   = setting{commits: 3, kinds: keyed, pageOrder: true}
	lateLoader  = setting{commits: 2, kinds: keyed, pageOrder: true, sleeper: true, showsLate: true, faults: 1, crashes: true}
	slowCommits = setting{commits: 3, kinds: keyed, showsLate: true}
	standby     = setting{commits: 2, kinds: keyed, pageOrder: true, standby: true}
	tableEvents = setting{commits: 2, kinds: []kind{put, patch, remove, bulk, rewrite}, pageOrder: true, sleeper: true}
	lateLeader  = setting{commits: 2, kinds: []kind{patch, remove}, sleeper: true, lateCreates: true, faults: 1, restarts: true}
	elections   = setting{commits: 2, kinds: keyed, pageOrder: true, sleeper: true, faults: 2, elections: true}
	uniqueValue = setting{commits: 2, kinds: []kind{patch}, rival: true}
	intruders   = setting{commits: 2, kinds: keyed, faults: 1, strangers: true}
	allAtOnce   = setting{
		commits: 1, kinds: append([]kind{bulk, rewrite}, keyed...), faults: 1, pageOrder: true, standby: true, sleeper: true,
		lateCreates: true, rival: true, crashes: true, restarts: true, elections: true,
	}
)

type rule int8

const (
	nothing rule = iota
	noteBeforeScan
	scanWaitsToSee
	waitForStandby
	noteToWatermark
	watermarkAfterRename
	bulkRestarts
	checkFileNode
	duplicateNeedsMajority
	onlyDuplicateIDIsStored
	uniqueIndexLast
	readNotedKeys
	deleteAbsentKeys
	rereadWaitsToSee
	holdToHighWatermark
	mergeLaterChanges
	mergeDontRetry
	noteArrivals
	arrivalVoidsRead
	rangesOnlyInKeyOrder
	notesCommitWithCursor
	boundEndsGeneration
	compareCursor
	loadNamesTemporary
	loadNamesUUID
	renameNamesItsOwn
	renameNamesTheReplaced
	dropOlderFirst
	dropEveryOlder
	replaceInOneStep
	guardBeforeRename
	watchTemporaryNames
	rules
)

func expect(t *testing.T, name string, in setting, without rule, want harm) {
	t.Run(name, func(t *testing.T) {
		t.Parallel()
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
		"a hot key": hotKey, "moved rows": movedRows, "a late loader": lateLoader, "slow commits": slowCommits, "a standby": standby,
		"table events": tableEvents, "a late leader": lateLeader, "elections": elections, "a unique value": uniqueValue, "intruders": intruders,
		"all at once": allAtOnce,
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
		noteBeforeScan:          {"lanes note before the scan", hotKey, wrongRow},
		scanWaitsToSee:          {"the scan sees what lanes dropped", slowCommits, wrongRow},
		waitForStandby:          {"so does a standby", standby, wrongRow},
		noteToWatermark:         {"lanes note up to a watermark", movedRows, wrongRow},
		watermarkAfterRename:    {"the watermark follows the rename", lateLoader, wrongRow},
		bulkRestarts:            {"a change with no key starts a generation", tableEvents, wrongRow},
		checkFileNode:           {"chunks check the file node", tableEvents, wrongRow},
		duplicateNeedsMajority:  {"a duplicate needs its majority", elections, wrongRow},
		onlyDuplicateIDIsStored: {"no other error counts as stored", elections, wrongRow},
		uniqueIndexLast:         {"unique indexes come last", uniqueValue, falseDuplicate},
		readNotedKeys:           {"noted keys are read again", movedRows, wrongRow},
		deleteAbsentKeys:        {"a key that is gone is deleted", hotKey, wrongRow},
		rereadWaitsToSee:        {"a re-read sees what its lane has passed", slowCommits, wrongRow},
		holdToHighWatermark:     {"a re-read waits for its lane", hotKey, wrongRow},
		mergeLaterChanges:       {"a re-read takes later changes", hotKey, wrongRow},
		mergeDontRetry:          {"a re-read is not thrown away", hotKey, neverSettles},
		noteArrivals:            {"a changed key is noted when live", hotKey, wrongRow},
		arrivalVoidsRead:        {"a changed key voids its re-read", hotKey, wrongRow},
		rangesOnlyInKeyOrder:    {"only key order notes by range", movedRows, wrongRow},
		notesCommitWithCursor:   {"notes commit with the cursor", hotKey, wrongRow},
		boundEndsGeneration:     {"the bound drops no note", lateLeader, wrongRow},
		compareCursor:           {"a batch names its cursor", hotKey, wrongRow},
		loadNamesTemporary:      {"a loader that wakes after the cutover has the temporary name", lateLoader, wrongRow},
		loadNamesUUID:           {"a load names the UUID", lateLoader, lateLoad},
		renameNamesItsOwn:       {"a rename names its collection", lateLeader, stuck},
		renameNamesTheReplaced:  {"a rename names what it replaces", intruders, lostCollection},
		dropOlderFirst:          {"older generations go first", lateLeader, stuck},
		dropEveryOlder:          {"all of them, not just the last", allAtOnce, stuck},
		replaceInOneStep:        {"the real name is never free", hotKey, openName},
		guardBeforeRename:       {"the collection is closed before the rename", hotKey, openName},
		watchTemporaryNames:     {"foreign writes are watched under temporary names", intruders, wrongRow},
	}
	for r := nothing + 1; r < rules; r++ {
		if cases[r].harm == none {
			t.Fatalf("rule %d has no case", r)
		}
		expect(t, cases[r].name, cases[r].in, r, cases[r].harm)
	}
}

func TestSomeTablesCannotBeLoadedThisWay(t *testing.T) {
	t.Parallel()
	expect(t, "every version", setting{commits: 1, kinds: []kind{put}, everyVersion: true}, nothing, lostVersion)
	expect(t, "embedded children", setting{commits: 1, kinds: []kind{child}}, nothing, wrongRow)
	expect(t, "a shard key outside the key", setting{commits: 1, kinds: []kind{put}, shardsByColumn: true}, nothing, wrongRow)
}
