package side

import (
	"testing"

	"github.com/tidemark/tidemark/internal/core/record"
)

func TestBansForbidWhatNoOneUserMayDo(t *testing.T) {
	bans := Bans{
		"acct":    {"shop": {record.Delete}, "clerk": {record.Put}},
		"earlier": {"other": {record.Delete}},
		"allowed": {Anybody: {record.Put}},
	}
	op := func(kind record.OpKind, table string) record.Op {
		return record.Op{Kind: kind, Table: &record.Table{Name: table}}
	}
	for name, c := range map[string]struct {
		txn       Txn
		forbidden bool
	}{
		"a table with no bans":           {Txn{op(record.Delete, "free")}, false},
		"what one user may":              {Txn{op(record.Delete, "acct"), op(record.Get, "acct"), op(record.Put, "free")}, false},
		"what takes two":                 {Txn{op(record.Delete, "acct"), op(record.Put, "acct")}, true},
		"tables of two waves' users":     {Txn{op(record.Get, "acct"), op(record.Get, "earlier")}, true},
		"beside what anybody may":        {Txn{op(record.Get, "allowed"), op(record.Put, "acct")}, false},
		"beside what nobody may":         {Txn{op(record.Put, "allowed"), op(record.Put, "acct")}, true},
		"a ban behind a table with none": {Txn{op(record.Get, "free"), op(record.Delete, "earlier")}, true},
	} {
		if bans.Forbid(c.txn) != c.forbidden {
			t.Errorf("%s: forbidden is not %t", name, c.forbidden)
		}
	}
}
