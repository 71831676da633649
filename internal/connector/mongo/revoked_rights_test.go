package mongo

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidemark/tidemark/internal/connector/mongo/access"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/tool/testbed/knownbug"
)

func TestGatewayThatCannotReadRightsHonoursNoRevokedOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var known knownRights
		if _, err := known.current(t.Context(), func(context.Context) (access.Rights, error) { return make(access.Rights, 1), nil }); err != nil {
			t.Fatal(err)
		}
		time.Sleep(2 * rightsStale) // The user is dropped, through another router.
		var verdict error
		if rights, _ := known.current(t.Context(), func(context.Context) (access.Rights, error) { return nil, side.ErrUnavailable }); len(rights) > 0 {
			verdict = errors.New("it still goes by the old rights")
		}
		knownbug.Expect(t, "a gateway that cannot read MongoDB's users goes by their last rights for a minute", "old rights", verdict)
	})
}
