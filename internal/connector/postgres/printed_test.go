package postgres_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/core/record"
)

// spellings returns the ways to write an IPv6 address without leading zeros.
func spellings(groups []string) []string {
	var all []string
	dotted := map[string]string{"0": "0.0", "ffff": "255.255"}
	for _, parts := range [][]string{groups, append(groups[:6:6], dotted[groups[6]]+"."+dotted[groups[7]])} {
		all = append(all, strings.Join(parts, ":"))
		for from := range parts {
			for to := from; to < len(parts) && parts[to] == "0"; to++ {
				all = append(all, strings.Join(parts[:from], ":")+"::"+strings.Join(parts[to+1:], ":"))
			}
		}
	}
	return all
}

func TestLiteralIsTakenJustAsPostgresPrintsIt(t *testing.T) {
	var addresses, networks []string
	for mask := range 256 {
		groups := make([]string, 8)
		for i := range groups {
			groups[i] = []string{"0", "ffff"}[mask>>i&1]
		}
		for _, spelling := range spellings(groups) {
			addresses, networks = append(addresses, spelling, spelling+"/64", spelling+"/128"), append(networks, spelling, spelling+"/128")
		}
	}
	spans := []string{"00:00:00", "1 year", "1 year 2 mons", "3 days", "1 day 02:00:00", "1 day 02:03:00", "-02:03:04", "02:03:04.5"}
	ranges := []string{"empty", "[1,4)", "[1,3]", "(0,4)", "(,4)", "[-1,)", "(,)", "[,4)", "[01,4)", "[-0,4)", "[1, 4)"}
	texts := map[string][]string{
		"inet": append(addresses, "::1", "::0.0.0.1", "::ffff:a00:1", "2001:DB8::1", "2001:0db8::1", "10.0.0.1", "10.0.0.1/32", "10.0.0.1/8"),
		"cidr": append(networks, "10.0.0.0/8", "10/8", "10.0.0.1", "10.0.0.1/32"),
		"oid":  {"0", "7", "07", "+7", "-1"}, "pg_lsn": {"0/0", "16/B374D848", "16/b374d848", "016/0"}, "bit varying": {"", "101", "b101", "x5"},
		"int4range": ranges, "int8range": ranges,
		"interval year": spans, "interval year to month": spans, "interval day": spans, "interval day to hour": spans,
		"interval day to minute": spans, "interval hour to second(0)": spans, "interval": spans,
	}
	f := parallel(t, "CREATE TABLE acct (id int PRIMARY KEY)")
	for native, given := range texts {
		column := record.Column{Name: "v", Type: record.Literal, Native: native}
		printed := strings.Split(f.text(fmt.Sprintf(`SELECT string_agg(format('%%s', CAST(v AS %s)), '|' ORDER BY n)
			FROM string_to_table('%s', '|') WITH ORDINALITY AS given (v, n)`, native, strings.Join(given, "|"))), "|")
		for i, text := range given {
			if err := column.CheckDeclared(record.ValueOf([]byte(text))); (err == nil) != (text == printed[i]) {
				t.Errorf("%s %q, which PostgreSQL prints as %q, gave %v", native, text, printed[i], err)
			}
		}
	}
}
