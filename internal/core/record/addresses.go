package record

import (
	"net/netip"
	"slices"
	"strings"
)

// printedAddress is the form of an inet or a cidr, given the patterns of what follows an IPv4 and an IPv6 address.
// An IPv6 address has "::" for the first of its longest runs of two or more zeros, and ends as IPv4 if it maps one.
func printedAddress(mask4, mask6, example string) Printed {
	const (
		octet = `(25[0-5]|2[0-4]\d|1?\d?\d)`
		ipv4  = octet + `(\.` + octet + `){3}`
		group = `[0-9a-f]{1,4}`
		end   = `(/|$)`
	)
	// groups spells n groups, of which those from the first to the last are zero.
	groups := func(pattern string, n, first, last int) string {
		all := slices.Repeat([]string{pattern}, n)
		for i := first; i <= last; i++ {
			all[i] = "0"
		}
		return strings.Join(all, ":")
	}
	free := func(pattern string, n int) string { return groups(pattern, n, 0, -1) }
	like := []string{free(group, 8), `::(ffff:)?` + ipv4}
	unlike := []string{`\b0\w`, `^(\w+:)*0:0(:\w+)*` + end, `\b0::`, `::0[:/]|::0$`, `^::(ffff:)?\w+:\w+` + end, `^::0\.0\.`}
	for before := range 7 {
		for after := range 7 - before {
			like = append(like, free(group, before)+"::"+free(group, after))
			run := 8 - before - after
			for i := 0; i+run < before; i++ {
				unlike = append(unlike, "^"+groups(`\w+`, before, i, i+run-1)+"::"+free(`\w+`, after)+end)
			}
			for i := 1; i+run < after; i++ {
				unlike = append(unlike, "^"+free(`\w+`, before)+"::"+groups(`\w+`, after, i, i+run)+end)
			}
		}
	}
	return Printed{Like: ipv4 + mask4 + `|(` + strings.Join(like, "|") + `)` + mask6, Unlike: strings.Join(unlike, "|"), Example: example}
}

// isNetwork reports whether an address has no bit set past its mask.
func isNetwork(text string) bool {
	prefix, err := netip.ParsePrefix(text)
	return err == nil && prefix == prefix.Masked()
}
