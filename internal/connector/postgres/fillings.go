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
	// presentTime is in the session's zone where a column has none.
	presentTime  = regexp.MustCompile(`^(now\(\)|(transaction|statement|clock)_timestamp\(\)|(CURRENT_TIMESTAMP|LOCALTIMESTAMP)(\([3-6]\))?)$`)
	presentInUTC = regexp.MustCompile(`^(timezone\('(utc|UTC)'::text, now\(\)\)|\(now\(\) AT TIME ZONE '(utc|UTC)'::text\))$`)
	// utcZone and namedZone match the zones that every client reads as PostgreSQL does.
	utcZone    = regexp.MustCompile(`^(Etc/)?(UTC|UCT|GMT|Greenwich|Universal|Zulu)$`)
	namedZone  = regexp.MustCompile(`^[A-Z][A-Za-z]+/[A-Z][\w/+-]*$`)
	randomUUID = regexp.MustCompile(`^\(?(\w+\.)?(gen_random_uuid|uuid_generate_v4|uuidv4)\(\)(\)::text)?$`)
)

// present says how a client computes a time column's default, where the application's sessions are in a zone.
func present(typ record.Type, expression, zone string) side.Default {
	local, inUTC := presentTime.MatchString(expression), presentInUTC.MatchString(expression)
	switch {
	case local && typ == record.Timestamp, inUTC && typ == record.LocalTimestamp, (local || inUTC) && utcZone.MatchString(zone):
		return side.Default{Kind: side.DefaultNow}
	case local && namedZone.MatchString(zone):
		return side.Default{Kind: side.DefaultNow, Zone: zone}
	}
	return side.Default{Kind: side.DefaultOther}
}

// Fillings implements side.Noter.
func (s *Side) Fillings(ctx context.Context, tables []string) (map[string]side.Filling, error) {
	relations, _, err := s.Load(ctx, tables)
	if err != nil {
		return nil, err
	}
	var zone string
	s.FollowClients(ctx, s.Pools.Gateway)
	if err := s.Pools.Gateway.QueryRow(ctx, "SHOW timezone").Scan(&zone); err != nil {
		return nil, err
	}
	fillers, err := rules.Fillers(ctx, s.Pools.Control, catalog.OIDs(relations))
	fillings := map[string]side.Filling{}
	for _, r := range relations {
		filling := side.Filling{SQL: r.SQL, Defaults: map[string]side.Default{}}
		for i, column := range r.Columns {
			described := r.Table.Columns[i]
			filler := slices.IndexFunc(fillers, func(f rules.Filler) bool { return f.Table == r.OID && f.Column == described.Name })
			filled := side.Default{Kind: side.DefaultOther}
			switch {
			case filler >= 0 && fillers[filler].Sequence != 0 && fillers[filler].Samples == nil && (fillers[filler].Drawn || strings.HasPrefix(column.Default, "nextval(")):
				filled.Kind, filled.Sequence = side.DefaultNumber, strings.TrimPrefix(fillers[filler].SequenceName, "public.")
			case randomUUID.MatchString(column.Default):
				filled.Kind = side.DefaultUUID
			case !described.Generated && !column.HasDefault():
				continue
			case !described.Generated && (described.Type == record.Timestamp || described.Type == record.LocalTimestamp):
				filled = present(described.Type, column.Default, zone)
			}
			filled.Constant = described.Default
			filling.Defaults[described.Name] = filled
		}
		fillings[r.Table.Name] = filling
	}
	return fillings, err
}
