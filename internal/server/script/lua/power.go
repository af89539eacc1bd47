package lua

import (
	"math"
	"math/big"
)

// Power rounds correctly, as C's pow does and Go's does not: 10^23 must be 1e23, and 64^1.5 must be 512.
func (m *Machine) Power(base, exponent float64) float64 {
	const mostWhole, roughSteps, wholeSteps, fractionSteps = 1100, 2, 128, 24
	m.Work(roughSteps)
	rough := math.Pow(base, exponent)
	isExact := exponent >= 0 && IsInteger(exponent) && IsInteger(base) && math.Abs(rough) < 0x1p53
	isExtreme := rough == 0 || math.IsInf(rough, 0) || math.IsNaN(rough)
	switch {
	case isExact || isExtreme || exponent == 0.5 || exponent == 0 || math.Abs(base) == 1:
		return rough
	case IsInteger(exponent) && math.Abs(exponent) <= mostWhole:
		m.Work(wholeSteps)
		return wholePower(base, int(exponent))
	}
	m.Work(fractionSteps)
	fraction, twos := logarithm(math.Abs(base)).times(wide{exponent, 0}).exponential()
	return math.Copysign(math.Ldexp(fraction.high, twos), rough)
}

// wholePower is exact where the result lies halfway between two numbers, as 10^23 does.
func wholePower(base float64, exponent int) float64 {
	const bits = 128
	product, square := big.NewFloat(1).SetPrec(bits), big.NewFloat(base).SetPrec(bits)
	for n := max(exponent, -exponent); n > 0; n >>= 1 {
		if n&1 != 0 {
			product.Mul(product, square)
		}
		square.Mul(square, square)
	}
	if exponent < 0 {
		product.Quo(big.NewFloat(1), product)
	}
	result, _ := product.Float64()
	return result
}

// wide is a number of about 100 bits: the sum of a rounded one and of its error.
type wide struct{ high, low float64 }

var ln2 = wide{math.Ln2, 2.3190468138462996e-17}

func exactSum(a, b float64) wide {
	sum := a + b
	part := sum - a
	return wide{sum, (a - (sum - part)) + (b - part)}
}

func (a wide) plus(b wide) wide {
	sum := exactSum(a.high, b.high)
	return exactSum(sum.high, sum.low+a.low+b.low)
}

func (a wide) times(b wide) wide {
	product := float64(a.high * b.high) // The conversion forbids a fused operation.
	return exactSum(product, math.FMA(a.high, b.high, -product)+a.high*b.low+a.low*b.high)
}

// exponential returns e^a, as a number near 1 and a power of two.
func (a wide) exponential() (_ wide, twos int) {
	const halvings = 10
	whole := math.Round(a.high / math.Ln2)
	x := a.plus(ln2.times(wide{-whole, 0})).times(wide{1.0 / (1 << halvings), 0})
	h := x.high
	tail := h * h * h * (1.0/6 + h*(1.0/24+h*(1.0/120+h*(1.0/720+h/5040))))
	excess := x.plus(x.times(x).times(wide{0.5, 0})).plus(wide{tail, 0}) // e^x-1, by Taylor's series.
	for range halvings {
		excess = excess.times(excess.plus(wide{2, 0}))
	}
	return excess.plus(wide{1, 0}), int(whole)
}

// logarithm improves Go's by a step of Newton's method.
func logarithm(n float64) wide {
	fraction, twos := math.Frexp(n)
	if fraction < math.Sqrt2/2 {
		fraction, twos = 2*fraction, twos-1
	}
	rough := math.Log(fraction)
	inverse, scale := wide{-rough, 0}.exponential()
	correction := inverse.times(wide{math.Ldexp(fraction, scale), 0}).plus(wide{-1, 0})
	return ln2.times(wide{float64(twos), 0}).plus(wide{rough, 0}).plus(correction)
}
