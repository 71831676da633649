package postgres_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/tool/testbed/pgtest"
)

func TestLogWaitsForNoHeirOverASoundFamily(t *testing.T) {
	f := withInvoices(t, "")
	log := f.openLog(f.start)
	f.exec("INSERT INTO lines VALUES (13, 1); DELETE FROM invoices WHERE id = 2")
	for head, at := f.head(), f.start; at.Before(head); {
		batch, err := log.Next(f.ctx)
		f.require(err == nil && batch.Seen == 0, "the batch took the watermark %d: %v", batch.Seen, err)
		at = batch.Through
	}
}

// doubtedParents reads the log to its head, and returns its batches' Parents.
func (f *fixture) doubtedParents(log side.Log) (parents []side.Rejection, names string) {
	f.Helper()
	var all []string
	for head, at := f.head(), f.start; at.Before(head); {
		batch, err := log.Next(f.ctx)
		f.ok(err)
		f.require(!slices.ContainsFunc(batch.Changes, func(c side.Change) bool { return c.Kind == side.Reshape }), "a table was halted: %v", batch.Changes)
		parents, at = append(parents, batch.Parents...), batch.Through
	}
	for _, p := range parents {
		all = append(all, fmt.Sprintf("%s%s", p.Table.Name, p.Table.AppendKeyJSON(nil, p.Key)))
	}
	slices.Sort(all)
	return parents, strings.Join(slices.Compact(all), " ")
}

func TestLogNamesEachParentThatIsMissing(t *testing.T) {
	f := withInvoices(t, "")
	log := f.openLog(f.start)
	for _, step := range [][2]string{
		{"INSERT INTO lines VALUES (13, 1); INSERT INTO taxes VALUES (21, 'vat')", ""},
		{"INSERT INTO lines VALUES (41, 4); INSERT INTO invoices VALUES (4)", ""},
		{"DELETE FROM invoices WHERE id = 4; DELETE FROM lines WHERE id = 41", ""},
		{"DELETE FROM invoices WHERE id = 3; INSERT INTO invoices VALUES (5000000000); DELETE FROM invoices WHERE id = 5000000000", ""},
		{"INSERT INTO lines VALUES (71, 7), (72, 7), (14, 1)", `invoices[7]`},
		{"UPDATE lines SET invoice = 8 WHERE id = 13", `invoices[8]`},
		{"INSERT INTO taxes VALUES (99, 'vat')", `lines[99]`},
		{"INSERT INTO rates VALUES ('none', 11, 1)", `taxes[11,"none"]`},
		{"DELETE FROM taxes WHERE (line, code) = (11, 'vat')", `taxes[11,"vat"]`},
		{"INSERT INTO invoices VALUES (9); INSERT INTO address VALUES (9); DELETE FROM invoices WHERE id = 9", `invoices[9]`},
		{"UPDATE invoices SET id = 10 WHERE id = 1", `invoices[1]`},
		{"INSERT INTO invoices VALUES (1), (7), (8), (9)", ""},
	} {
		f.admin("SET session_replication_role = replica; " + step[0])
		parents, got := f.doubtedParents(log)
		f.require(got == step[1], "%s left %s missing, want %s", step[0], got, step[1])
		for _, p := range parents {
			again, err := f.side.MissingParents(f.ctx, p.Table, []record.Key{p.Key})
			f.require(err == nil && len(again) == 1 && slices.Equal(again[0].Key, p.Key), "%s: asked again about %s, got %v: %v", step[0], got, again, err)
		}
	}
	missing, err := f.side.MissingParents(f.ctx, f.table("invoices"), f.invoiceKeys(1, 4, 7, 8, 9))
	f.require(err == nil && len(missing) == 0, "still missing: %v: %v", missing, err)
}

func TestLogGoesOnPastALockedChildTable(t *testing.T) {
	f := withInvoices(t, "")
	f.exec("DELETE FROM invoices WHERE id = 3")
	holder := f.session(pgtest.Admin)
	holder.do("BEGIN; LOCK lines")
	defer holder.do("ROLLBACK")
	_, got := f.doubtedParents(f.openLog(f.start))
	f.require(got == "invoices[3]", "the parents in doubt are %s", got)
}
