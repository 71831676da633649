package lsm

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2"
)

var harms = map[string]func(path string, content []byte, at int) error{
	"flipped": func(path string, content []byte, at int) error {
		content[at] ^= 4
		return os.WriteFile(path, content, 0o600)
	},
	"cut short": func(path string, _ []byte, at int) error { return os.Truncate(path, int64(at)) },
	"removed":   func(path string, _ []byte, _ int) error { return os.Remove(path) },
}

func noError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func blobOptions() *pebble.Options {
	options := Options(8 << 20)
	options.DisableAutomaticCompactions = true
	options.Experimental.ValueSeparationPolicy = func() pebble.ValueSeparationPolicy {
		return pebble.ValueSeparationPolicy{Enabled: true, MinimumSize: 128, MaxBlobReferenceDepth: 100}
	}
	return options
}

// layered returns a database with files that overwrite and delete each other's keys, and what it holds.
func layered(t *testing.T, dir string, random *rand.Rand) (*DB, map[string]string) {
	db, err := Open(dir, blobOptions(), 'r')
	noError(t, err)
	held := map[string]string{}
	for layer := range 3 {
		batch := db.NewBatch(0)
		for range 6000 {
			key := fmt.Sprintf("r%05d", random.IntN(10000))
			if delete(held, key); random.IntN(5) == 0 {
				noError(t, batch.Delete([]byte(key), nil))
				continue
			}
			held[key] = fmt.Sprintf("%d %*s", layer, random.IntN(160), key)
			noError(t, batch.Set([]byte(key), []byte(held[key]), nil))
		}
		noError(t, errors.Join(batch.Commit(), batch.Close(), db.Flush()))
	}
	return db, held
}

func harmOne(t *testing.T, pattern, harm string, random *rand.Rand) {
	paths, _ := filepath.Glob(pattern)
	path := paths[random.IntN(len(paths))]
	content, err := os.ReadFile(path)
	noError(t, err)
	noError(t, harms[harm](path, content, random.IntN(len(content)*9/10)))
}

func eachHarm(t *testing.T, test func(t *testing.T, pattern, harm string, random *rand.Rand)) {
	for harm := range harms {
		for _, pattern := range []string{"*.sst", "*.blob"} {
			t.Run(harm+" "+pattern, func(t *testing.T) {
				t.Parallel()
				for seed := range uint64(4) {
					test(t, pattern, harm, rand.New(rand.NewPCG(seed, 1)))
				}
			})
		}
	}
}

func TestASurveyGivesOnlyWhatWasHeldAndNamesAllTheRest(t *testing.T) {
	eachHarm(t, func(t *testing.T, pattern, harm string, random *rand.Rand) {
		dir := t.TempDir()
		db, held := layered(t, dir, random)
		noError(t, db.Close())
		harmOne(t, filepath.Join(dir, pattern), harm, random)
		if harm != "flipped" {
			if _, err := Open(dir, blobOptions(), 'r'); !errors.Is(err, ErrDamaged) {
				t.Fatalf("opening gave %v", err)
			}
		}
		wreck, err := OpenWreck(dir, blobOptions())
		noError(t, err)
		defer wreck.Close()
		total := len(held)
		lost, err := wreck.Survey('r', func(key, value []byte) error {
			if held[string(key)] != string(value) {
				return fmt.Errorf("key %s gave %q, and held %q", key, value, held[string(key)])
			}
			delete(held, string(key))
			return nil
		})
		noError(t, err)
		for key := range held {
			if !lost.Has([]byte(key[1:])) {
				t.Fatalf("key %s was neither given nor lost", key)
			}
		}
		// One block has about 2% of a layer's keys.
		if len(held) == 0 || harm == "flipped" && len(held) > total/10 {
			t.Errorf("%d keys of %d are lost", len(held), total)
		}
	})
}

func TestThePatrolFindsWhatTheCacheHides(t *testing.T) {
	eachHarm(t, func(t *testing.T, pattern, harm string, random *rand.Rand) {
		dir := t.TempDir()
		db, _ := layered(t, dir, random)
		round := func() (err error) {
			for step := 0; step < 20 && err == nil; step++ {
				err = db.Patrol(200<<10, step == 0)
			}
			return err
		}
		// A table file of an earlier run is checked although its hash is not known.
		if pattern == "*.sst" && random.IntN(2) == 0 {
			noError(t, db.Close())
			var err error
			db, err = Open(dir, blobOptions(), 'r')
			noError(t, err)
		} else {
			noError(t, round())
		}
		defer db.Close()
		harmOne(t, filepath.Join(dir, pattern), harm, random)
		if err := round(); !errors.Is(err, ErrDamaged) || db.Fault() == nil {
			t.Fatalf("the patrol gave %v", err)
		}
	})
}

func TestRangesAreSetsOfKeys(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	draw := func() Range {
		from := random.IntN(12)
		bound := func(n int) []byte { return bytes.Repeat([]byte{byte(n)}, min(n%12, 1)) }
		return Range{From: bound(from), To: bound(from + 1 + random.IntN(min(12-from, 4)))}
	}
	for range 2000 {
		a, b, c, other := draw(), draw(), draw(), draw()
		all := Ranges{a}.Join(b, c)
		for n := range byte(14) {
			key := []byte{n}
			in, inOther := Ranges{a}.Has(key) || Ranges{b}.Has(key) || Ranges{c}.Has(key), Ranges{other}.Has(key)
			if all.Has(key) != in || all.Within(other).Has(key) != (in && inOther) || all.Without(other).Has(key) != (in && !inOther) {
				t.Fatalf("key %d of %v, %v and %v, against %v", n, a, b, c, other)
			}
		}
	}
}
