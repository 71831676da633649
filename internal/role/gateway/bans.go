package gateway

import (
	"github.com/tidemark/tidemark/internal/base/wire"
	"github.com/tidemark/tidemark/internal/core/side"
)

var errBanned = wire.Errorf(wire.CodeForbidden, "the application may not do this; under `fence: gateway` it has the rights of the source's app_users, which `tidemark allow` replaces after finish")

func (v *view) forbids(t *txn, b *backend) bool {
	return b.role == side.Target && v.plan != nil && len(v.plan.Bans) > 0 && v.plan.Bans.Forbid(t.given)
}
