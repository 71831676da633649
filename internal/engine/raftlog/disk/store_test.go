package disk

import (
	"bytes"
	"errors"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"
)

type fataler interface {
	Helper()
	Fatal(...any)
}

func check(t fataler, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func options(segmentBytes int64) Options {
	return Options{SegmentBytes: segmentBytes, CacheBytes: 300, Sync: func(*os.File) error { return nil }}
}

func sameEntries(a, b []Entry) bool {
	return slices.EqualFunc(a, b, func(x, y Entry) bool { return x.Index == y.Index && x.Term == y.Term && bytes.Equal(x.Data, y.Data) })
}

func readAll(t fataler, s *Store, maxBytes int) (all []Entry) {
	t.Helper()
	for next := s.Base().Index + 1; next <= s.Last().Index; {
		entries, err := s.Read(next, math.MaxUint64, maxBytes)
		check(t, err)
		all, next = append(all, entries...), next+uint64(len(entries))
	}
	return all
}

func TestStoreMatchesASlice(t *testing.T) {
	root := t.TempDir()
	rapid.Check(t, func(t *rapid.T) {
		dir, err := os.MkdirTemp(root, "")
		check(t, err)
		s, err := Open(dir, Mark{}, options(600))
		check(t, err)
		defer func() { check(t, s.Close()) }()
		var model []Entry
		for term := range uint64(6) {
			after := rapid.Uint64Range(s.Base().Index, uint64(len(model))).Draw(t, "after")
			model = model[:after]
			for _, size := range rapid.SliceOfN(rapid.SampledFrom([]int{0, 1, 90, 200, 70_000}), 1, 6).Draw(t, "sizes") {
				model = append(model, Entry{Index: uint64(len(model)) + 1, Term: term, Data: bytes.Repeat([]byte{byte(term)}, size)})
			}
			check(t, s.Append(model[after:]))
			trimTo := max(s.Base().Index, rapid.Uint64Range(0, uint64(len(model))).Draw(t, "trim"))
			check(t, s.Trim(trimTo))
			if rapid.Bool().Draw(t, "reopen") {
				check(t, s.Close())
				s, err = Open(dir, Mark{}, options(600))
				check(t, err)
			}
			if base := s.Base().Index; base > trimTo || !sameEntries(readAll(t, s, rapid.IntRange(0, 1000).Draw(t, "max")), model[base:]) {
				t.Fatalf("the store, from %d, differs from the model", base)
			}
		}
	})
}

// twoWrites returns a segment of entries 1 and 2 in one write, and 3 and 4 in the next.
func twoWrites(t testing.TB) (content []byte, entries []Entry, secondWrite int) {
	dir := t.TempDir()
	s, err := Open(dir, Mark{}, options(1<<20))
	check(t, err)
	for index := range uint64(4) {
		entries = append(entries, Entry{Index: index + 1, Term: 1, Data: []byte("some data")})
	}
	check(t, s.Append(entries[:2]))
	secondWrite = int(s.tail().size())
	check(t, errors.Join(s.Append(entries[2:]), s.Close()))
	content, err = os.ReadFile(filepath.Join(dir, segmentName(Mark{})))
	check(t, err)
	return content, entries, secondWrite
}

func openContent(t *testing.T, content []byte) (*Store, error) {
	dir := t.TempDir()
	check(t, os.WriteFile(filepath.Join(dir, segmentName(Mark{})), content, 0o600))
	return Open(dir, Mark{}, options(1<<20))
}

func TestTornLastWriteIsCutOff(t *testing.T) {
	content, entries, secondWrite := twoWrites(t)
	for at := secondWrite; at < len(content); at++ {
		holed := slices.Clone(content)
		holed[at] ^= 1
		whole := 2 + (at-secondWrite)/(recordBytes+len(entries[0].Data))
		for _, torn := range [][]byte{content[:at], holed} {
			s, err := openContent(t, torn)
			check(t, err)
			if !sameEntries(readAll(t, s, 1), entries[:whole]) {
				t.Fatalf("torn at byte %d, the log ends at %d", at, s.Last().Index)
			}
			check(t, errors.Join(s.Append(entries[whole:]), s.Close()))
		}
	}
}

func TestDamageBeforeTheLastWriteIsRefused(t *testing.T) {
	content, _, secondWrite := twoWrites(t)
	for at := range secondWrite {
		changed := slices.Clone(content)
		changed[at] ^= 2
		_, err := openContent(t, changed)
		if inVersion := at == 6 || at == 7; inVersion && (err == nil || !strings.Contains(err.Error(), "format version")) ||
			!inVersion && !errors.Is(err, ErrCorrupt) {
			t.Fatalf("a changed byte at %d gave %v", at, err)
		}
	}
}

func TestDamagedDataOfASpentEntryFailsOnlyItsRead(t *testing.T) {
	content, entries, secondWrite := twoWrites(t)
	content[secondWrite-1] ^= 2
	dir, tuned := t.TempDir(), options(1<<20)
	check(t, os.WriteFile(filepath.Join(dir, segmentName(Mark{})), content, 0o600))
	tuned.Spent = 1
	if _, err := Open(dir, Mark{}, tuned); !errors.Is(err, ErrCorrupt) {
		t.Fatalf("damage to an entry that is still needed gave %v", err)
	}
	tuned.Spent = 2
	s, err := Open(dir, Mark{}, tuned)
	check(t, err)
	defer s.Close()
	if _, err := s.Read(2, 2, 1); !errors.Is(err, ErrCorrupt) {
		t.Errorf("reading the damaged entry gave %v", err)
	}
	if later, err := s.Read(3, 4, 1<<20); err != nil || !sameEntries(later, entries[2:]) {
		t.Errorf("the later entries are %v: %v", later, err)
	}
}

func TestMissingSegmentIsRefused(t *testing.T) {
	_, entries, _ := twoWrites(t)
	dir := t.TempDir()
	s, err := Open(dir, Mark{}, options(1))
	check(t, err)
	check(t, errors.Join(s.Append(entries), s.Close(), os.Remove(filepath.Join(dir, segmentName(Mark{Index: 1})))))
	if _, err := Open(dir, Mark{}, options(1)); !errors.Is(err, ErrCorrupt) {
		t.Fatalf("got %v", err)
	}
}

func FuzzSegment(f *testing.F) {
	content, _, _ := twoWrites(f)
	f.Add(content)
	f.Fuzz(func(t *testing.T, content []byte) {
		_, _ = scanSealed(bytes.NewReader(content), int64(len(content)))
		tail, err := scanTail(content, 1, 0)
		if err != nil {
			return
		}
		sealed, err := scanSealed(bytes.NewReader(content), tail.size())
		if err != nil || !slices.Equal(sealed.slots, tail.slots) {
			t.Fatalf("what is left of a tail does not read as a sealed file: %v", err)
		}
	})
}
