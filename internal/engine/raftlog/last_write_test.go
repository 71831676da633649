package raftlog

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

// stoppedLoneLog stops a group of one whose last write, "acknowledged", is in a file of its own, which it returns.
func stoppedLoneLog(t *testing.T, applied bool, sync func(*os.File) error) (c *cluster, path string) {
	c = startCluster(t, 1, func(config *Config, _ *ledger) { config.SegmentBytes, config.sync = 1, sync })
	c.write("earlier")
	c.write("acknowledged")
	if applied {
		must(c.node(0).ledger.flush())(t)
	}
	c.kill(0)
	return c, slices.Max(must(filepath.Glob(filepath.Join(c.dir(0), "log", segmentsDir, "*.seg")))(t))
}

func flipLastWrite(path string) error {
	content, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	content[bytes.Index(content, []byte("acknowledged"))] ^= 1
	return os.WriteFile(path, content, 0o600)
}

func TestLoneReplicaDoesNotTakeDamageToItsLastWriteForATornOne(t *testing.T) {
	t.Parallel()
	for name, damage := range map[string]func(string) error{
		"flipped bit":  flipLastWrite,
		"short file":   func(path string) error { return os.Truncate(path, 32) },
		"missing file": os.Remove,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, path := stoppedLoneLog(t, false, nil)
			check(t, damage(path))
			var err error
			for range 2 { // The first try must leave the evidence.
				if _, _, err = c.open(0); !errors.Is(err, ErrCorrupt) {
					t.Fatalf("the log opened with %v, although an acknowledged entry is gone", err)
				}
			}
			_, named, _ := strings.Cut(err.Error(), "remove ")
			check(t, os.Remove(named))
			c.start(0)
			if entries := c.converge(); !slices.Contains(entries, "earlier") {
				t.Fatalf("after the way on, the log holds %q", entries)
			}
		})
	}
}

// A power failure takes what the record of the log's end had gained since it was last synced.
func TestLoneReplicaNoticesDamageToItsLastWriteAfterAPowerFailure(t *testing.T) {
	t.Parallel()
	var durableEnd []byte
	c, path := stoppedLoneLog(t, false, func(f *os.File) (err error) {
		if filepath.Base(f.Name()) == "end" {
			durableEnd, err = os.ReadFile(f.Name())
		}
		return errors.Join(err, f.Sync())
	})
	check(t, errors.Join(flipLastWrite(path), os.WriteFile(filepath.Join(filepath.Dir(path), "end"), durableEnd, 0o600)))
	if _, _, err := c.open(0); !errors.Is(err, ErrCorrupt) {
		t.Fatalf("the log opened with %v, although an acknowledged entry is gone", err)
	}
}

func TestLoneReplicaGoesOnOverDamageToALastWriteThatItsEngineHas(t *testing.T) {
	t.Parallel()
	c, path := stoppedLoneLog(t, true, nil)
	check(t, flipLastWrite(path))
	c.start(0)
	if entries := c.converge(); !slices.Contains(entries, "acknowledged") {
		t.Fatalf("the engine holds %q", entries)
	}
}

func TestLoneReplicaStillCutsOffATornWrite(t *testing.T) {
	t.Parallel()
	c, path := stoppedLoneLog(t, false, nil)
	check(t, os.WriteFile(path, append(must(os.ReadFile(path))(t), "half a record"...), 0o600))
	c.start(0)
	if entries := c.converge(); !slices.Contains(entries, "acknowledged") {
		t.Fatalf("the log holds %q", entries)
	}
}
