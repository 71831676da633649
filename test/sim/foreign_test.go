package sim

import (
	"fmt"
	"strings"

	"github.com/tidemark/tidemark/internal/core/api"
	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/side"
)

// foreignWrite names a logged write that the operator made on a standby. A truncate has no key.
type foreignWrite struct {
	side                  side.Role
	migration, table, key string
}

func (o *operator) wroteForeign(role side.Role, table string, key ...any) {
	o.foreign[foreignWrite{role, o.oracle.state().Migration, table, fmt.Sprint(key...)}] = true
}

// dismissForeign demands that the record has only the operator's foreign writes, notes them, and dismisses them.
func (o *operator) dismissForeign() (done bool) {
	var seen api.Dismissal
	for {
		page, err := command(o, api.ForeignWrites, api.ForeignRequest{After: seen.Through})
		if err != nil {
			return false
		} else if len(page.Writes) == 0 {
			break
		}
		seen.Through = page.Last
		for _, w := range page.Writes {
			write := foreignWrite{w.Side, o.oracle.state().Migration, w.Table, strings.Trim(string(w.Key), `[]"`)}
			if o.listed[write] = true; !o.foreign[write] && (w.Op != plan.ForeignGap || !o.lostLog()) {
				o.violate("false alarm", "nobody made the foreign %s", w.Brief())
			}
		}
	}
	_, err := command(o, api.Dismiss, seen)
	return err == nil
}

// accountForForeign demands that each of the operator's foreign writes has been on record, although it has long been overwritten.
func (o *operator) accountForForeign() {
	o.insist("dismiss", o.dismissForeign)
	for write := range o.foreign {
		if o.listed[write] {
			o.count("foreign writes on record", 1)
		} else if write.migration == o.oracle.state().Migration && !o.lostLog() {
			o.violate("missed foreign write", "%v is not on record", write)
		}
	}
}

// lostLog reports whether a side may have lost a part of its log before it was read.
func (w *world) lostLog() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.retainedBytes > 0 || w.counts["disks lost"]+w.counts["old disks"]+w.counts["logs lost"] > 0
}
