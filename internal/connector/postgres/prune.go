package postgres

import (
	"github.com/tidemark/tidemark/internal/connector/postgres/catalog"
	"github.com/tidemark/tidemark/internal/core/record"
)

// maxPruningValues bounds a list that the server goes through for each key.
const maxPruningValues = 256

// pruning returns terms to follow keyEquals, which add nothing to its meaning. The planner cannot see into a list of keys,
// and would plan for and lock every partition. These show it which ones can have the keys. Call it after all else is bound.
func (q *query) pruning(r *catalog.Relation, keys []record.Key) (terms string) {
	for _, place := range r.SplitBy {
		distinct := map[string]record.Value{}
		for _, key := range keys {
			if parts, foreign := r.Table.KeyValues(nil, key); foreign == nil {
				distinct[string(parts[place].Bytes)] = parts[place]
			}
		}
		if len(distinct) > maxPruningValues {
			continue
		}
		var parameters []string
		for _, v := range distinct {
			// A value with no text is null among the keys, too.
			if parameter, err := q.bind(r.Columns[r.Table.Key[place]], v); err == nil {
				parameters, q.textArgs = append(parameters, parameter), q.textArgs+1
			}
		}
		if len(parameters) > 0 {
			terms += " AND " + keyColumns(r)[place] + " IN (" + list(parameters) + ")"
		}
	}
	return terms
}
