// Package loss is what a node of either engine does about a damaged file. The
// node stops, replaces its folder, and starts again in the same process. If its
// peers are sound the new folder is empty, and they fill it. A node with no peers
// copies all that it can still read. Either way a Record has the ranges of keys
// that it could not read, for the scrub to report.
//
// # Files
//
//	losses         the Record, as JSON
//	NAME.partial   a folder that is being made
//	NAME.new       a whole one, which takes the place of NAME, after a crash too
//	NAME.damaged   the latest that was replaced, kept for the operator
package loss

import (
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"

	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/engine/lsm"
	"github.com/tidemark/tidemark/internal/engine/raftlog/disk"
)

const formatVersion = 1

// ErrUnreadable refuses the application a key that may have had a row.
var ErrUnreadable = fmt.Errorf("%w: the key is in a range that a damaged file held; write its row again, or run `tidemark repair --accept-damage`", side.ErrUnavailable)

// ErrDamagedRow refuses the application a row that does not match its sum.
var ErrDamagedRow = fmt.Errorf("%w: the stored row is damaged; put it again, or run `tidemark repair --accept-damage`", side.ErrUnavailable)

type stored struct {
	Version int `json:"version"`
	// Unmended ranges are reported at every pass. In a Missing one, the node cannot say that a key has no row.
	Unmended lsm.Ranges `json:"unmended,omitempty"`
	Missing  lsm.Ranges `json:"missing,omitempty"`
	// Replaying says that the log may have commands that ran before the rows went missing.
	Replaying bool `json:"replaying,omitempty"`
	// Sum is the checksum of the rest, or 0 in the file of an earlier release.
	Sum uint32 `json:"sum,omitempty"`
}

// Record is a node's losses. It is safe for concurrent use.
type Record struct {
	path string
	mu   sync.Mutex
	now  atomic.Pointer[stored]
}

// Open reads the record in a node's folder. Rows that are still missing are reported again.
// A node with peers misses no rows, so in place of a damaged record it reports every range.
func Open(dir string, hasPeers bool) (*Record, error) {
	r, s := &Record{path: filepath.Join(dir, "losses")}, stored{Version: formatVersion}
	text, err := os.ReadFile(r.path)
	if err == nil {
		s, err = decode(text)
	}
	s.Unmended = s.Unmended.Join(s.Missing...)
	r.now.Store(&s)
	switch {
	case errors.Is(err, errDamaged) && hasPeers:
		slog.Error("the node's record of unreadable ranges is damaged, so it reports them all", "file", r.path)
		return r, r.change(func(s *stored) { *s = stored{Version: formatVersion, Unmended: lsm.Ranges{{}}} })
	case err != nil && !errors.Is(err, os.ErrNotExist):
		return nil, fmt.Errorf("read %s: %w", r.path, err)
	}
	return r, nil
}

var errDamaged = errors.New("it is damaged, and named the keys whose rows this node may have lost; restore it, or remove it to have those read as absent")

func decode(text []byte) (s stored, _ error) {
	err := json.Unmarshal(text, &s)
	switch {
	case s.Version > formatVersion && s.Sum != s.checksum():
		return stored{}, fmt.Errorf("it has format version %d, and this program reads only version %d", s.Version, formatVersion)
	case err != nil || s.Version != formatVersion || s.Sum != 0 && s.Sum != s.checksum():
		return stored{}, errDamaged
	}
	return s, nil
}

func (s stored) checksum() uint32 {
	s.Version, s.Sum = formatVersion, 0
	text, _ := json.Marshal(s) // Its fields always have an encoding.
	return crc32.ChecksumIEEE(text)
}

func (r *Record) change(edit func(*stored)) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	s := *r.now.Load()
	edit(&s)
	s.Sum = s.checksum()
	text, err := json.Marshal(s)
	if err == nil {
		err = disk.WriteWhole(r.path, text)
	}
	if err == nil {
		r.now.Store(&s)
	}
	return err
}

// Add records the ranges that could not be read, and those of them whose rows nobody will bring back.
func (r *Record) Add(unreadable, missing lsm.Ranges, replaying bool) error {
	return r.change(func(s *stored) {
		s.Unmended, s.Missing, s.Replaying = s.Unmended.Join(unreadable...), s.Missing.Join(missing...), s.Replaying || replaying
	})
}

// Missing reports whether a key that has no row may have lost one.
func (r *Record) Missing(key []byte) bool {
	missing := r.now.Load().Missing
	return len(missing) > 0 && missing.Has(key)
}

// Replaying is as given to Add, until CaughtUp.
func (r *Record) Replaying() bool { return r.now.Load().Replaying }

// CaughtUp says that every earlier command has been applied durably.
func (r *Record) CaughtUp() error { return r.change(func(s *stored) { s.Replaying = false }) }

// Report visits a table's unmended ranges, or else its missing ones. Its keys are
// those with a prefix, and it is given them without.
func (r *Record) Report(prefix []byte, onlyMissing bool, visit func(from, to []byte, missing bool)) {
	s, table := r.now.Load(), Span(prefix, nil, nil)
	ranges := s.Unmended
	if onlyMissing {
		ranges = s.Missing
	}
	for _, part := range ranges.Within(table) {
		var to []byte
		if string(part.To) != string(table.To) {
			to = part.To[len(prefix):]
		}
		visit(part.From[len(prefix):], to, len(s.Missing.Within(part)) > 0)
	}
}

// Span returns a range of the keys that have a prefix. An empty to is no limit.
func Span(prefix, from, to []byte) lsm.Range {
	r := lsm.Range{From: []byte(string(prefix) + string(from)), To: []byte(string(prefix) + string(to))}
	for len(to) == 0 && len(r.To) > 0 {
		last := len(r.To) - 1
		if r.To[last]++; r.To[last] != 0 {
			break
		}
		r.To = r.To[:last]
	}
	return r
}

// Mend ends the report of a range.
func (r *Record) Mend(span lsm.Range) error {
	return r.change(func(s *stored) { s.Unmended = s.Unmended.Without(span) })
}

// Vouch has the node answer again for every range whose report has ended, in the tables that have these prefixes.
func (r *Record) Vouch(prefixes ...[]byte) error {
	return r.change(func(s *stored) {
		var kept lsm.Ranges
		for _, unmended := range s.Unmended {
			kept = append(kept, s.Missing.Within(unmended)...)
		}
		for _, prefix := range prefixes {
			s.Missing = s.Missing.Without(Span(prefix, nil, nil))
		}
		s.Missing = s.Missing.Join(kept...)
	})
}
