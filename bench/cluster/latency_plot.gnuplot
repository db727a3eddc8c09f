# Draws docs/latency.svg from the output of mix_targets.py: gnuplot bench/cluster/latency_plot.gnuplot
# Columns: transactions/s and p99 in ms. Each block is one run.
$tessera << END
43190 4.4
71876 14.3
121150 15.1
126864 28.2

36483 6.1
76968 13.2
100399 20.5
94307 49.2

46119 4.1
82031 13.4
114666 16.6
140745 26.2
END
$baseline << END
68571 16.9
66905 18.4
63288 25.1
END
$postgres << END
49003 9.0
60573 7.4
61580 7.3
END
set terminal svg size 640,380 font "sans-serif,13" background "white"
set output "docs/latency.svg"
set xlabel "Thousand transactions/s, uniform keys"
set ylabel "p99, ms"
set key top left Left reverse
set grid
plot [0:150] [0:70] \
    $tessera using ($1 / 1000):2 with linespoints pointtype 7 linecolor "#0072b2" \
        title "Tessera: 64, 256, 512 and 1,024 clients", \
    $baseline using ($1 / 1000):2 with points pointtype 5 linecolor "#999999" \
        title "Baseline commit: 320 clients", \
    $postgres using ($1 / 1000):2 with points pointtype 9 linecolor "#d55e00" \
        title "PostgreSQL 15, no replica: 128 clients"
