package precheck

import (
	"github.com/tidemark/tidemark/internal/core/mapping"
	"github.com/tidemark/tidemark/internal/core/placement"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/core/spec"
)

func staysWhole(t *record.Table) bool { return len(mapping.CommonKey(t)) == 0 }

func proposeWithClaims(tables []*record.Table, sizes []side.Size) (proposals []spec.Proposal) {
	var others []*record.Table
	var theirSizes []side.Size
	for i, t := range tables {
		if staysWhole(t) && sizes[i].Bytes >= placement.MovedBytes {
			proposals = append(proposals, spec.Proposal{Table: t.Name, Claims: true})
		} else {
			others, theirSizes = append(others, t), append(theirSizes, sizes[i])
		}
	}
	return append(proposals, propose(others, theirSizes)...)
}
