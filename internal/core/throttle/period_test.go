package throttle

import (
	"fmt"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/tool/testbed/knownbug"
)

// The store is so busy that any reading slows it. The floor of PostgreSQL and MongoDB is a quarter of this one.
func TestBrakeLetsAFewGigabytesBeSweptInTenMinutes(t *testing.T) {
	t.Parallel()
	const size = 3e9
	p := newPlant(1, 2500, 0)
	p.drag = 400
	p.start()
	p.run(time.Minute)
	var verdict error
	if _, share := p.run(10 * time.Minute); share*fullRate*600 < size {
		verdict = fmt.Errorf("only %.1f GB were read in 10 minutes", share*fullRate*600/1e9)
	}
	knownbug.Expect(t, "silent damage on a busy database is found after over 10 minutes", "were read in 10 minutes", verdict)
}
