package auth

import (
	"crypto/x509"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"strings"
)

// Hosts lists what a key may sign for: names, each with all the names below it, IP addresses and networks.
type Hosts []string

// everyServer is what each node and gateway may sign for. Go clients know both by the nodes' name.
var everyServer = Hosts{Node.ServerName(), "localhost", "127.0.0.0/8", "::1"}

// Reach gives the Hosts of the two roles that sign for their own addresses. The zero value limits neither.
type Reach struct {
	Nodes    Hosts `json:"nodes,omitempty"`
	Gateways Hosts `json:"gateways,omitempty"`
}

// Limited reports whether r lists any hosts.
func (r Reach) Limited() bool { return len(r.Nodes)+len(r.Gateways) > 0 }

func (r Reach) of(role Role) Hosts {
	if role == Gateway {
		return r.Gateways
	}
	return r.Nodes
}

func (r Reach) check() error {
	if r.Limited() && min(len(r.Nodes), len(r.Gateways)) == 0 {
		return fmt.Errorf("give the hosts of both nodes and gateways; %q stands for none", "localhost")
	}
	for _, host := range slices.Concat(r.Nodes, r.Gateways) {
		if _, isNetwork := networkOf(host); !isNetwork && (!hostPattern.MatchString(host) || strings.Trim(host, "0123456789.") == "") {
			return fmt.Errorf("%q is not a name such as db.example.com, an IP address, or a network such as 10.0.1.0/24", host)
		}
	}
	for _, host := range r.Nodes {
		if r.Gateways.cover(host) && !everyServer.cover(host) {
			return fmt.Errorf("the gateways' hosts include the nodes' %s, so a gateway's key would pass for a node; give gateways names of their own", host)
		}
	}
	return nil
}

// networkOf takes an address for a network of one.
func networkOf(host string) (netip.Prefix, bool) {
	if addr, err := netip.ParseAddr(host); err == nil {
		return netip.PrefixFrom(addr.Unmap(), addr.Unmap().BitLen()), true
	}
	network, err := netip.ParsePrefix(host)
	return network.Masked(), err == nil && !network.Addr().Is4In6()
}

// cover reports whether h includes all of a name, an address or a network.
func (h Hosts) cover(host string) bool {
	inner, numeric := networkOf(host)
	return slices.ContainsFunc(h, func(entry string) bool {
		if outer, isNetwork := networkOf(entry); isNetwork || numeric {
			return outer.Overlaps(inner) && outer.Bits() <= inner.Bits()
		}
		return strings.HasSuffix("."+strings.ToLower(host), "."+strings.ToLower(entry))
	})
}

// constrain puts h in an issuer's name constraints, which every TLS client enforces.
func (h Hosts) constrain(issuer *x509.Certificate) {
	if len(h) == 0 {
		return
	}
	for _, host := range slices.Concat(everyServer, h) {
		if network, isNetwork := networkOf(host); isNetwork {
			issuer.PermittedIPRanges = append(issuer.PermittedIPRanges,
				&net.IPNet{IP: network.Addr().AsSlice(), Mask: net.CIDRMask(network.Bits(), network.Addr().BitLen())})
		} else {
			issuer.PermittedDNSDomains = append(issuer.PermittedDNSDomains, strings.ToLower(host))
		}
	}
}

// permits reports whether a certificate's name constraints, if it has any, allow a host.
func permits(issuer *x509.Certificate, host string) bool {
	permitted := Hosts(slices.Clone(issuer.PermittedDNSDomains))
	for _, network := range issuer.PermittedIPRanges {
		permitted = append(permitted, network.String())
	}
	return (len(permitted) == 0 || permitted.cover(host)) && !Hosts(issuer.ExcludedDNSDomains).cover(host)
}

// CheckGatewayAt refuses the verified chain of a gateway that has answered at an address beyond its key's hosts.
// It bears the nodes' name, and would otherwise get the token of a client that meant to reach a node.
func CheckGatewayAt(addr string, chain []*x509.Certificate) error {
	host, _, _ := net.SplitHostPort(addr) // It has been dialled.
	if host = strings.TrimSuffix(host, "."); host == "" || net.ParseIP(host).IsUnspecified() {
		return nil // Those stand for this machine.
	}
	if OfGateway(chain) && slices.ContainsFunc(chain, func(c *x509.Certificate) bool { return !permits(c, host) }) {
		return fmt.Errorf("a gateway has answered, and %s is not among the --gateway-hosts of its key", host)
	}
	return nil
}

// signable returns the hosts for a server's certificate. A single one beyond the issuer's constraints would
// void it. The constraints' own names are added, since one may be a load balancer's.
func signable(issuer *x509.Certificate, own []string) []string {
	hosts := slices.DeleteFunc(slices.Concat(own, issuer.PermittedDNSDomains), func(host string) bool {
		return host == Node.ServerName() || !permits(issuer, host)
	})
	slices.Sort(hosts)
	return slices.Compact(hosts)
}
