package mongo

import (
	"context"
	"fmt"

	"github.com/tidemark/tidemark/internal/core/side"
)

// movingDocuments lists the tables that must tell a delete from a document's move to another shard. The log shows both alike,
// each shard at a time of its own, and they can be told apart only while the shards keep a snapshot of that time.
func (s *Side) movingDocuments(context.Context) (risks []side.Problem, _ error) {
	for _, t := range s.Config.Tables {
		if !s.CollectionOf(t).Place.Loose {
			continue
		}
		risk := func(name, harm string) {
			risks = append(risks, side.Problem{
				Table: t.Name, Lost: t.Name + "." + name, Fix: "shard it on columns of its primary key",
				Text: fmt.Sprintf("the shard key of %s lies outside its primary key, so on the way back %s", t.Name, harm),
			})
		}
		if t.EveryVersion {
			risk("moved_versions", "every_version may give a moved document's versions out of order, or leave out a delete")
		}
		if t.Excludes() {
			risk("inherited_values", "a new row may get the excluded values of a deleted one with its key, if replay is minutes behind")
		}
	}
	return risks, nil
}
