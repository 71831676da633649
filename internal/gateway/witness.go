package gateway

import (
	"context"
	"time"

	"github.com/tidemark/tidemark/internal/api"
	"github.com/tidemark/tidemark/internal/retry"
)

const testimonyPeriod = 500 * time.Millisecond

// testify trades marks with the control plane, which saves them and passes them
// on to the other gateways. The built-in engines are not served before the first trade.
func (g *gateway) testify(ctx context.Context) {
	for pause := time.Duration(0); retry.Sleep(ctx, pause) == nil; {
		call, cancel := context.WithTimeout(ctx, reportTimeout)
		heard, err := api.Testify.Do(call, g.Control, g.witnesses.Testify())
		cancel()
		pause = retryPause
		if err == nil {
			g.witnesses.Hear(heard)
			pause = testimonyPeriod
		}
	}
}
