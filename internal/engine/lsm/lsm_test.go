package lsm

import (
	"encoding/binary"
	"maps"
	"math/rand/v2"
	"testing"
	"time"
)

const testKeys = 300

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func keyOf(i int) []byte { return binary.BigEndian.AppendUint16([]byte{'r'}, uint16(i)) }

// model is what a Source should hold.
type model map[int]byte

// check reads every key, and reports whether any was read from the files alone.
func (m model) check(t *testing.T, source Source, run bool) bool {
	t.Helper()
	finder := source.NewFinder()
	finder.Run = run
	for i := 0; i < testKeys; i += 1 + i%3*i%40 {
		finder.Quick = i%2 == 0
		value, found, err := finder.Find(keyOf(i))
		if want, stored := m[i]; err != nil || found != stored || found && value[0] != want {
			t.Fatalf("key %d (run %v) is %v, %v, %v; want %v, %v", i, run, value, found, err, want, stored)
		}
	}
	must(t, finder.Close())
	return finder.files != nil
}

func (m model) change(t *testing.T, db *DB, random *rand.Rand) {
	t.Helper()
	b := db.NewBatch(0)
	b.Bulk = random.IntN(30) == 0
	for range 10 {
		switch i, kind := random.IntN(testKeys), random.IntN(200); {
		case kind == 0:
			must(t, b.DeleteRange(keyOf(i), keyOf(i+20), nil))
			maps.DeleteFunc(m, func(key int, _ byte) bool { return key >= i && key < i+20 })
		case kind < 40:
			must(t, b.Delete(keyOf(i), nil))
			delete(m, i)
		default:
			m[i] = byte(kind)
			must(t, b.Set(keyOf(i), []byte{m[i]}, nil))
		}
	}
	db.asked = time.Time{}
	must(t, b.Commit())
	must(t, b.Close())
}

func TestFindersAgreeWithAModelAcrossFlushesAndRestarts(t *testing.T) {
	dir, random, now, shortCuts := t.TempDir(), rand.New(rand.NewPCG(1, 2)), model{}, 0
	for restart := range 3 {
		db, err := Open(dir, Options(1<<20), 'r')
		must(t, err)
		old, then := db.NewSnapshot(), maps.Clone(now)
		for step := range 300 {
			switch now.change(t, db, random); {
			case step%10 == 0:
				must(t, db.Flush())
			case step%27 == 0:
				must(t, old.Close())
				old, then = db.NewSnapshot(), maps.Clone(now)
			case restart == 1 && step == 155:
				must(t, db.Erase())
				clear(now)
			}
			for _, run := range []bool{false, true} {
				if then.check(t, old, run); now.check(t, db, run) {
					shortCuts++
				}
			}
		}
		must(t, old.Close())
		must(t, db.Flush())
		must(t, db.Close())
	}
	if shortCuts == 0 {
		t.Error("no key was read from the files alone")
	}
}

func TestAFinderKeepsItsSnapshot(t *testing.T) {
	db, err := Open(t.TempDir(), Options(1<<20), 'r')
	must(t, err)
	snapshot := db.NewSnapshot()
	finder := snapshot.NewFinder()
	must(t, snapshot.Close())
	b := db.NewBatch(0)
	must(t, b.Set(keyOf(1), []byte{1}, nil))
	must(t, b.Commit())
	if _, found, err := finder.Find(keyOf(1)); found || err != nil {
		t.Errorf("a later write was found: %v, %v", found, err)
	}
	must(t, finder.Close())
	must(t, db.Close())
}
