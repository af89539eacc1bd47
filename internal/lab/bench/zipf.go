package bench

import (
	"math"
	"math/rand/v2"
)

// zipf draws ranks from 0 to n-1, rank i with weight 1/(i+1)^exponent. The
// standard library needs an exponent above 1, so this is an alias table: one
// random number and one look-up a draw.
type zipf []aliasCell

type aliasCell struct {
	keep  uint32 // The chance, out of 2^32, that the cell's own rank is drawn.
	other uint32
}

func newZipf(n int, exponent float64) zipf {
	weights := make([]float64, n)
	var total float64
	for i := range weights {
		weights[i] = math.Pow(float64(i+1), -exponent)
		total += weights[i]
	}
	table := make(zipf, n)
	var light, heavy []uint32
	file := func(i uint32) {
		if weights[i] < 1 {
			light = append(light, i)
		} else {
			heavy = append(heavy, i)
		}
	}
	for i := range uint32(n) {
		weights[i] *= float64(n) / total
		table[i].other = i
		file(i)
	}
	for len(light) > 0 && len(heavy) > 0 {
		l, h := light[len(light)-1], heavy[len(heavy)-1]
		light, heavy = light[:len(light)-1], heavy[:len(heavy)-1]
		table[l] = aliasCell{keep: uint32(weights[l] * (1 << 32)), other: h}
		weights[h] -= 1 - weights[l]
		file(h)
	}
	return table
}

func (z zipf) draw(rng *rand.Rand) int {
	bits := rng.Uint64()
	i := (bits >> 32) * uint64(len(z)) >> 32
	if uint32(bits) < z[i].keep {
		return int(i)
	}
	return int(z[i].other)
}
