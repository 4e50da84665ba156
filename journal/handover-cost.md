# What a handover costs

## The question for separate machines
On 18 machines at the rated load, two handovers made 2,600 and 3,900 decisions late, and two failovers 71 and 92. One machine cannot show whether the changes below remove that.
Its starved leader has 31 idle cores beside it, its gateway and its network do not stall with it, and its members are 0.1 ms apart instead of 2.
So: on the manual's 18 machines, with 4 for the load, does a leader whose whole machine stalls now cost no more than one whose machine goes silent?
