mod goals;
mod histories;
mod trial;
mod world;
