package loss

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/tidemark/tidemark/internal/engine/lsm"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestARangeIsReportedByTableUntilMendedAndAgainWhileMissing(t *testing.T) {
	dir := t.TempDir()
	r, err := Open(dir, false)
	must(t, err)
	reported := func() (text string) {
		for _, table := range []string{"a", "b", "\xff"} {
			r.Report([]byte(table), false, func(from, to []byte, missing bool) { text += fmt.Sprintf("%q[%s,%s)%v ", table, from, to, missing) })
		}
		return text
	}
	expect := func(want string) {
		t.Helper()
		if got := reported(); got != want {
			t.Fatalf("got %s, want %s", got, want)
		}
	}
	missing := lsm.Ranges{{From: []byte("a5"), To: []byte("b3")}}
	must(t, r.Add(missing.Join(lsm.Range{From: []byte("\xff7")}), missing, false))
	expect(`"a"[5,)true "b"[,3)true "\xff"[7,)false `)
	must(t, errors.Join(r.Mend(Span([]byte("a"), []byte("5"), nil)), r.Mend(Span([]byte("\xff"), []byte("7"), nil)), r.Vouch([]byte("a"), []byte("b"), []byte("\xff"))))
	must(t, r.Mend(Span([]byte("b"), nil, []byte("3"))))
	if expect(""); r.Missing([]byte("a6")) || !r.Missing([]byte("b2")) {
		t.Error("the vouching was not for just what had been mended")
	}
	r, err = Open(dir, false)
	must(t, err)
	expect(`"b"[,3)true `)
}

func TestAReplacementIsWholeOrNotAtAll(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "rows")
	fill := func(text string) func(string) error {
		return func(dir string) error {
			return errors.Join(os.MkdirAll(dir, 0o700), os.WriteFile(filepath.Join(dir, "file"), []byte(text), 0o600))
		}
	}
	expect := func(dir, want string) {
		t.Helper()
		if got, err := os.ReadFile(filepath.Join(dir, "file")); string(got) != want {
			t.Fatalf("%s has %q (%v), want %q", dir, got, err, want)
		}
	}
	must(t, fill("first")(dir))
	if Replace(dir, func(dir string) error { return errors.Join(fill("half")(dir), os.ErrInvalid) }) == nil {
		t.Fatal("a failure was lost")
	}
	must(t, FinishReplace(dir))
	expect(dir, "first")
	must(t, Replace(dir, fill("second")))
	expect(dir, "second")
	expect(dir+".damaged", "first")
	// A crash came between the two renames.
	must(t, errors.Join(fill("third")(dir+".new"), os.RemoveAll(dir+".damaged"), os.Rename(dir, dir+".damaged"), FinishReplace(dir)))
	expect(dir, "third")
	expect(dir+".damaged", "second")
}

func TestNoFlippedBitOfTheRecordHidesALoss(t *testing.T) {
	dir := t.TempDir()
	r, err := Open(dir, false)
	must(t, err)
	lost := lsm.Ranges{Span([]byte("a"), []byte("1"), []byte("2"))}
	must(t, r.Add(lost, lost, false))
	text, err := os.ReadFile(r.path)
	must(t, err)
	for bit := range 8 * len(text) {
		text[bit/8] ^= 1 << (bit % 8)
		must(t, os.WriteFile(r.path, text, 0o600))
		if damaged, err := Open(dir, false); err == nil && fmt.Sprint(damaged.now.Load().Missing) != fmt.Sprint(lost) {
			t.Fatalf("%s passes for the record", text)
		}
		text[bit/8] ^= 1 << (bit % 8)
	}
}
