package postgres

import (
	"context"
	"regexp"
	"slices"
	"strings"

	"github.com/tidemark/tidemark/internal/connector/postgres/catalog"
	"github.com/tidemark/tidemark/internal/connector/postgres/rules"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

var (
	presentTime = regexp.MustCompile(`^(now\(\)|(transaction|statement|clock)_timestamp\(\)|(CURRENT_TIMESTAMP|LOCALTIMESTAMP)(\([3-6]\))?|timezone\('(utc|UTC)'::text, now\(\)\)|\(now\(\) AT TIME ZONE '(utc|UTC)'::text\))$`)
	randomUUID  = regexp.MustCompile(`^\(?(\w+\.)?(gen_random_uuid|uuid_generate_v4|uuidv4)\(\)(\)::text)?$`)
)

// Fillings implements side.Noter.
func (s *Side) Fillings(ctx context.Context, tables []string) (map[string]side.Filling, error) {
	relations, _, err := s.Load(ctx, tables)
	if err != nil {
		return nil, err
	}
	fillers, err := rules.Fillers(ctx, s.Pools.Control, catalog.OIDs(relations))
	fillings := map[string]side.Filling{}
	for _, r := range relations {
		filling := side.Filling{SQL: r.SQL, Defaults: map[string]side.Default{}}
		for i, column := range r.Columns {
			described := r.Table.Columns[i]
			filler := slices.IndexFunc(fillers, func(f rules.Filler) bool { return f.Table == r.OID && f.Column == described.Name })
			kind, sequence := side.DefaultOther, ""
			switch isTime := described.Type == record.Timestamp || described.Type == record.LocalTimestamp; {
			case filler >= 0 && fillers[filler].Sequence != 0 && fillers[filler].Samples == nil && (fillers[filler].Drawn || strings.HasPrefix(column.Default, "nextval(")):
				kind, sequence = side.DefaultNumber, strings.TrimPrefix(fillers[filler].SequenceName, "public.")
			case isTime && presentTime.MatchString(column.Default):
				kind = side.DefaultNow
			case randomUUID.MatchString(column.Default):
				kind = side.DefaultUUID
			case !described.Generated && (column.Default == "" || strings.HasPrefix(strings.TrimLeft(column.Default, "("), "NULL")):
				continue
			}
			filling.Defaults[described.Name] = side.Default{Kind: kind, Sequence: sequence, Constant: described.Default}
		}
		fillings[r.Table.Name] = filling
	}
	return fillings, err
}
