package cli

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/core/api"
	"github.com/tidemark/tidemark/internal/core/plan"
)

// script answers calls in turn, and repeats its last answer. It has no orphans.
type script []any

func (s *script) Call(_ context.Context, name string, _, reply any) error {
	if name == api.Orphans.Name {
		return nil
	}
	answer := (*s)[0]
	if len(*s) > 1 {
		*s = (*s)[1:]
	}
	if err, ok := answer.(error); ok {
		return err
	}
	text, err := json.Marshal(answer)
	return errors.Join(err, json.Unmarshal(text, reply))
}

func session(asJSON bool, answers ...any) (Session, *bytes.Buffer) {
	out := &bytes.Buffer{}
	return Session{Output: Output{Out: out, Err: out, JSON: asJSON}, Control: new(script(answers))}, out
}

func TestVerifyListsEveryPageAsOneDocument(t *testing.T) {
	one := []api.Mismatch{{Table: "t", Key: json.RawMessage(`[9007199254740993]`), Kind: plan.Extra}}
	more := api.MismatchPage{Mismatches: one, Next: []byte{1}}
	for name, c := range map[string]struct {
		pages          []any
		listed         int
		fails, brokeUp bool
	}{
		"clean":       {pages: []any{api.MismatchPage{}}},
		"three pages": {pages: []any{more, api.MismatchPage{Next: []byte{2}}, api.MismatchPage{Mismatches: one}}, listed: 2, fails: true},
		"cut short":   {pages: []any{more, errors.New("gone")}, listed: 1, fails: true, brokeUp: true},
	} {
		answers := append([]any{api.ProofReport{}}, c.pages...)
		s, out := session(true, answers...)
		err := s.Verify(t.Context(), api.VerifyRequest{}, ReportFile{})
		var got struct {
			Mismatches []api.Mismatch
			Error      *api.Refusal
		}
		if json.Unmarshal(out.Bytes(), &got) != nil || got.Mismatches == nil || len(got.Mismatches) != c.listed ||
			(err != nil) != c.fails || (got.Error != nil) != c.brokeUp {
			t.Errorf("%s: got %v and %s", name, err, out)
		}
		s, out = session(false, answers...)
		if err := s.Verify(t.Context(), api.VerifyRequest{}, ReportFile{}); (err != nil) != c.fails || strings.Count(out.String(), "[9007199254740993]") != c.listed ||
			strings.Contains(out.String(), "No mismatches") == c.fails {
			t.Errorf("%s: got %v and %s", name, err, out)
		}
	}
}

func TestVerifySaysWhenRepairCannotHelp(t *testing.T) {
	for kind, want := range map[plan.MismatchKind]bool{plan.Missing: true, plan.Extra: false} {
		page := api.MismatchPage{Mismatches: []api.Mismatch{{Table: "t", Key: json.RawMessage(`[1]`), Kind: kind, Detail: "it fits no row"}}}
		s, out := session(false, api.ProofReport{Live: "target"}, page)
		if err := s.Verify(t.Context(), api.VerifyRequest{}, ReportFile{}); err == nil || strings.Contains(out.String(), "delete it on the target") != want {
			t.Errorf("%s: got %v and %s", kind, err, out)
		}
	}
}

func TestWaitReady(t *testing.T) {
	copying := api.Status{Phase: api.Copying, Blockers: []string{"the copy is at 5%"}}
	s, _ := session(false, copying, errors.New("no leader"), api.Status{Phase: api.Replicating, Ready: true})
	if err := s.WaitReady(t.Context(), 0); err != nil {
		t.Errorf("a passing failure ended the wait: %v", err)
	}
	s, _ = session(false, copying, api.Status{Phase: api.Halted, Blockers: []string{"the slot is gone"}})
	if err := s.WaitReady(t.Context(), 0); err == nil || !strings.Contains(err.Error(), "the slot is gone") {
		t.Errorf("a halt gave %v", err)
	}
	s, _ = session(false, api.Status{Phase: api.Halted, Rejoining: true}, api.Status{Phase: api.Replicating, Ready: true})
	if err := s.WaitReady(t.Context(), 0); err != nil {
		t.Errorf("a halt that ends by itself ended the wait: %v", err)
	}
	s, _ = session(false, copying)
	if err := s.WaitReady(t.Context(), 500*time.Millisecond); err == nil || !strings.Contains(err.Error(), "5%") {
		t.Errorf("a timeout gave %v", err)
	}
}

func TestStatusText(t *testing.T) {
	status := api.Status{
		Name: "ledger", Phase: api.Copying, Live: "source", Blockers: []string{"one", "two"}, LagSeconds: 0.012,
		Copy:    api.Progress{Tally: plan.Tally{Rows: 1234567, Bytes: 999_999}, Fraction: 0.5, RemainingSeconds: 10},
		History: []api.Event{{Text: "newest"}, {Text: "b"}, {Text: "c"}, {Text: "oldest"}},
		Nodes:   []api.Node{{Name: "w1", Role: "worker"}, {Name: "w2", Role: "worker", SilentSeconds: 90}},
	}
	text := statusText(status)
	for _, want := range []string{"50% (about 10 s left)  1,234,567 rows, 1.0 MB", "lag 12 ms", "Blocked    one\n           two", "2 workers", "newest", "w2 has been silent for 90 s"} {
		if !strings.Contains(text, want) {
			t.Errorf("no %q in:\n%s", want, text)
		}
	}
}

func TestNamesCannotMoveTheCursor(t *testing.T) {
	s, out := session(false, api.Status{Phase: api.Copying, Tables: []api.TableStatus{{Name: "a\x1b[2J\rb"}}})
	if err := s.Status(t.Context()); err != nil || strings.ContainsAny(out.String(), "\x1b\r") || !strings.Contains(out.String(), "[2J") {
		t.Errorf("got %v and %q", err, out)
	}
}
