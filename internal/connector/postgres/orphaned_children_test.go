package postgres_test

import (
	"errors"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/core/plan"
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

func TestLogHaltsAFamilyWhoseChildHasNoParent(t *testing.T) {
	f := withInvoices(t, "")
	log := f.openLog(f.start)
	for _, step := range [][2]string{
		{"INSERT INTO lines VALUES (13, 1); INSERT INTO taxes VALUES (21, 'vat')", ""},
		{"INSERT INTO lines VALUES (41, 4); INSERT INTO invoices VALUES (4)", ""},
		{"DELETE FROM invoices WHERE id = 4; DELETE FROM lines WHERE id = 41", ""},
		{"DELETE FROM invoices WHERE id = 3; INSERT INTO invoices VALUES (5000000000); DELETE FROM invoices WHERE id = 5000000000", ""},
		{"INSERT INTO lines VALUES (71, 7)", "lines"},
		{"UPDATE lines SET invoice = 8 WHERE id = 13", "lines"},
		{"INSERT INTO taxes VALUES (99, 'vat')", "taxes"},
		{"INSERT INTO rates VALUES ('none', 11, 1)", "rates"},
		{"DELETE FROM taxes WHERE (line, code) = (11, 'vat')", "rates"},
		{"INSERT INTO invoices VALUES (9); INSERT INTO address VALUES (9); DELETE FROM invoices WHERE id = 9", "address"},
		{"UPDATE invoices SET id = 10 WHERE id = 1", "lines"},
		{"INSERT INTO invoices VALUES (1), (7), (8), (9)", ""},
	} {
		f.admin("SET session_replication_role = replica; " + step[0])
		var got string
		for _, c := range f.drain(log, f.head()) {
			if fault, ok := errors.AsType[*plan.Fault](plan.TableFault(&c, true, 0)); ok {
				f.require(fault.Kind == plan.DamagedIndex && fault.Table == "invoices" && strings.Contains(fault.Detail, "have no parent"), "%s gave %v", step[0], fault)
				got = strings.Split(fault.Detail, `"`)[1]
			}
		}
		f.require(got == step[1], "%s left orphans in %q, want %q", step[0], got, step[1])
	}
}
