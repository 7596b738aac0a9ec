# Deep buckets on many machines

## The question

Written before the machines were started. On 175 workers, half of them close no ledger for 32 s, and a frozen zone idles the rest for 50 s.
Which chain of loads does the median worker wait for, what is its floor, and how much of both losses do the changes remove?
One machine cannot answer it: its 70 GB of disk do not hold the chain, and its stores, mirrors and workers share 32 cores, so there the start is bound by cores and not by a chain of waits.
The smallest cluster that answers it is that of the goals: ten mirror machines, 175 workers, 18 stores and three coordinators. The workers and stores are added only once the chain is ready.
