package leader

import (
	"context"
	"errors"
	"fmt"
	"regexp"
	"slices"

	"github.com/tidemark/tidemark/internal/base/retry"
	"github.com/tidemark/tidemark/internal/core/api"
	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/core/spec"
	"github.com/tidemark/tidemark/internal/role/control/duty"
	"github.com/tidemark/tidemark/internal/role/control/migration"
)

// standbys is the option of a URL that, like a password, does not say what database it is.
var standbys = regexp.MustCompile(`([?&])tidemark_standbys=[^&]*`)

// ChangePasswords implements api.ChangePasswords.
func (l *Leader) ChangePasswords(ctx context.Context, file spec.File) (api.Nothing, error) {
	p, err := l.term.Plan(ctx)
	if err != nil {
		return api.Nothing{}, err
	} else if p.Migration == "" {
		return api.Nothing{}, errors.New("no migration has been started")
	}
	type login struct {
		plan   *plan.Plan
		role   side.Role
		stored *string
		given  string
	}
	logins := []login{{p, side.Source, &p.File.Source.URL, file.Source.URL}, {p, side.Target, &p.File.Target.URL, file.Target.URL}}
	for _, earlier := range p.Elsewhere() {
		if url := earlier.File.Target.URL; spec.SameButForSecrets(url, file.Target.URL) { // The file is that of a finished wave.
			i := slices.IndexFunc(p.Stores, func(store plan.Store) bool { return store.Endpoint.URL == url })
			earlier.File.Target.URL = file.Target.URL
			logins = []login{{earlier, side.Target, &p.Stores[i].Endpoint.URL, file.Target.URL}}
		}
	}
	changed := false
	for _, e := range logins {
		if *e.stored == e.given {
			continue
		}
		if !spec.SameButForSecrets(standbys.ReplaceAllString(*e.stored, "$1"), standbys.ReplaceAllString(e.given, "$1")) {
			refusal := fmt.Errorf("only the password and the standbys of the %s's URL can change; the migration has %s", e.role, spec.Redact(*e.stored))
			return api.Nothing{}, l.takeLater(ctx, p, file, refusal)
		}
		*e.stored, changed = e.given, true
		if err := l.tryLogin(ctx, e.plan.Config(e.role)); err != nil {
			return api.Nothing{}, fmt.Errorf("open the %s with its new password: %w", e.role, err)
		}
	}
	if !changed {
		return api.Nothing{}, nil
	}
	p.KeepNextQuiet()
	p.Revision++
	return api.Nothing{}, retry.Until(ctx, func() (bool, error) {
		_, err := l.term.Apply(ctx, migration.PasswordsChanged{Plan: p})
		return !errors.Is(err, migration.ErrSwitching), err
	})
}

// takeLater has a record that was put back take the later migration whose file this is. If there is none, it returns refusal.
func (l *Leader) takeLater(ctx context.Context, p *plan.Plan, file spec.File, refusal error) error {
	later, err := l.Warden.LaterPlan(ctx, p, file)
	if later == nil {
		return errors.Join(refusal, err)
	}
	for _, role := range []side.Role{side.Source, side.Target} {
		if err := l.tryLogin(ctx, later.Plan.Config(role)); err != nil {
			return fmt.Errorf("open the %s of migration %q: %w", role, later.Later.State.Name, err)
		}
	}
	if _, err = l.Warden.Regain(ctx, *later); err != nil {
		return err
	}
	return l.Warden.InspectRecord(ctx) // The source's fence may show more.
}

func (l *Leader) tryLogin(ctx context.Context, config side.Config) error {
	ctx, cancel := context.WithTimeout(ctx, duty.LookTimeout)
	defer cancel()
	s, err := l.term.Open(ctx, config)
	if err == nil {
		s.Close()
	}
	return err
}
