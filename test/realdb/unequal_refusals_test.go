package realdb

import (
	"fmt"
	"regexp"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/tool/testbed/knownbug"
)

func TestGatewayRefusesAlikeOnBothSides(t *testing.T) {
	m := migrate(t, setup{schema: "CREATE TABLE price (id bigint PRIMARY KEY, amount numeric UNIQUE, label varchar(3))"})
	codeOf := func(ops ...string) string {
		return regexp.MustCompile(`"code":"\w+"|"results"`).FindString(m.transact(ops...))
	}
	longDecimal := func(id int) string {
		return codeOf(gatewayOp("insert", "price", id, fmt.Sprintf(`"amount": "%d.%s"`, id, strings.Repeat("0", 40))))
	}
	twoFaults := func() string {
		return codeOf(gatewayOp("update", "price", 9, `"label": "a"`), gatewayOp("insert", "price", 10, `"label": "too long"`))
	}
	alike := func(before, after string) error {
		if before != after {
			return fmt.Errorf("PostgreSQL gave %s, and MongoDB %s", before, after)
		}
		return nil
	}
	long, two := longDecimal(1), twoFaults()
	m.sql("DELETE FROM price") // The row would block the cutover.
	m.cutover()
	knownbug.Expect(t, "a long decimal that ends in zeros is refused in a unique column", `gave "results", and MongoDB "code":"invalid"`, alike(long, longDecimal(2)))
	knownbug.Expect(t, "a transaction with two faults gets another code on each side", `gave "code":"not_found", and MongoDB "code":"invalid"`, alike(two, twoFaults()))
}
