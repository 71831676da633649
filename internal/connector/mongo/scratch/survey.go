package scratch

import (
	"context"
	"fmt"

	"github.com/tidemark/tidemark/internal/connector/mongo/store"
	"github.com/tidemark/tidemark/internal/core/rehearse"
)

// Survey implements rehearse.Scratch.
func (d *Database) Survey(ctx context.Context) (s rehearse.Survey, _ error) {
	m, others, err := d.survey(ctx)
	switch {
	case err != nil:
		return s, err
	case m == nil:
		return s, fmt.Errorf("database %q has no rehearsal; make one without --review", d.DB.Name())
	case !m.Open:
		return s, fmt.Errorf("the rehearsal in %q is incomplete; wait for its command, or drop it with --remove", d.DB.Name())
	}
	s.Broken = m.Broken
	if s.Scans, s.Warnings, err = d.scans(ctx, m); err != nil {
		return s, fmt.Errorf("list the scans: %w", err)
	}
	catalog, err := d.shaper.Catalog(ctx)
	if err != nil {
		return s, err
	}
	for _, name := range others {
		if catalog[name].Type != "collection" || d.Tables[name] != nil {
			continue
		}
		if count, err := d.DB.Collection(name).EstimatedDocumentCount(ctx); err != nil {
			return s, err
		} else if count > 0 {
			s.Findings = append(s.Findings, rehearse.Finding{Table: name, Problem: "no table has this collection; name it in target.collections if only MongoDB is to have it"})
		}
	}
	for _, t := range d.Config.Tables {
		c := d.CollectionOf(t)
		has, _ := catalog[c.Name()].OwnValidator()
		if _, want := liveValidator(c); has != want {
			s.Findings = append(s.Findings, rehearse.Finding{Table: t.Name,
				Problem: "its collection lacks the table's validator, so the tests have dropped or altered it, or the table or the file has changed since the rehearsal was made"})
			continue
		}
		unclaimed, err := unclaimedIn(ctx, c)
		if s.Findings = append(s.Findings, unclaimed...); err != nil {
			return s, err
		}
	}
	return s, nil
}

func unclaimedIn(ctx context.Context, c *store.Collection) (found []rehearse.Finding, _ error) {
	for _, r := range c.Rules() {
		missing, others, err := r.Unclaimed(ctx, store.Doc(), 1)
		if err != nil {
			return nil, err
		}
		for _, h := range append(missing, others...) {
			found = append(found, rehearse.Finding{
				Table: c.Table.Name, Key: c.Table.AppendKeyJSON(nil, c.Codec.AppendKey(nil, h.Owner)), Problem: fmt.Sprintf("it does not own the claim of its value under the rule %q", r.Name),
			})
		}
	}
	return found, nil
}
